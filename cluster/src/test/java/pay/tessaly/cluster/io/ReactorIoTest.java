package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReactorIoTest {
    private static final int TICKS = 200;

    private final EventLoopGroup loops = ReactorIo.newLoops("reactor", 1);
    private final BlockingQueue<Integer> arrivals = new LinkedBlockingQueue<>();

    @AfterEach
    void stop() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    @Timeout(60)
    void peersAreReadWhileAllOthersAreHeld() throws Exception {
        try (Socket client = connect(EpollSocketChannel::new);
                Socket peer = connect(() -> ReactorIo.ofPeer(new EpollSocketChannel()))) {
            serveHttp(true);
            client.getOutputStream().write(1);
            peer.getOutputStream().write(2);
            assertThat(arrivals.take()).isEqualTo(2);
            peer.getOutputStream().write(3);
            assertThat(arrivals.take()).isEqualTo(3);

            serveHttp(false);
            assertThat(arrivals.take()).isEqualTo(1);
            client.getOutputStream().write(4);
            assertThat(arrivals.take()).isEqualTo(4);
            peer.getOutputStream().write(5);
            assertThat(arrivals.take()).isEqualTo(5);
        }
    }

    @Test
    @Timeout(60)
    void aFrontReadsLessOftenOnlyWhileItsShardReactorIsBehind() throws Exception {
        EventLoopGroup shard = ReactorIo.newLoops("shard", 1);
        try (Socket client = connect(EpollSocketChannel::new)) {
            client.setTcpNoDelay(true);
            ReactorIo.paceBy(shard.next(), loops.next());
            serveHttp(true);
            assertThat(readsInTicks(client, shard, 1)).isEqualTo(TICKS);
            assertThat(readsInTicks(client, shard, 4)).isBetween(TICKS / 4, TICKS / 2);
        } finally {
            shard.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    /** Over loopback, a byte has arrived when its write returns. */
    private int readsInTicks(Socket client, EventLoopGroup shard, int ticksForOneOfShard) throws IOException {
        for (int tick = 0; tick < TICKS; tick++) {
            if (tick % ticksForOneOfShard == 0) {
                shard.submit(() -> ReactorIo.serveHttp(true)).syncUninterruptibly();
            }
            client.getOutputStream().write(1);
            serveHttp(true);
        }
        return arrivals.drainTo(new ArrayList<>());
    }

    private void serveHttp(boolean thenHold) {
        loops.submit(() -> ReactorIo.serveHttp(thenHold)).syncUninterruptibly();
    }

    /** Returns the far end of a new connection of the reactor. */
    private Socket connect(ChannelFactory<Channel> channels) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            new Bootstrap()
                    .group(loops)
                    .channelFactory(channels)
                    .handler(new SimpleChannelInboundHandler<ByteBuf>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                            arrivals.add((int) bytes.readByte());
                        }
                    })
                    .connect(listener.getLocalSocketAddress())
                    .syncUninterruptibly();
            return listener.accept();
        }
    }
}
