package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;

/** Nodes of three loops that share one connection. A receiver reads each connection on the loop that dialled it. */
class CarriersTest {
    private static final int LOOPS = 3;
    private static final int PATIENCE_MS = 60_000;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(LOOPS, EpollIoHandler.newFactory());
    private final List<EventLoop> loops =
            Stream.generate(group::next).limit(LOOPS).toList();
    private final AtomicBoolean shares = new AtomicBoolean(true);

    private final class Peer {
        final String address;
        final PeerNetwork network;
        final Channel port;
        final Set<Byte> sendingLoops = ConcurrentHashMap.newKeySet();
        final Set<Thread> readers = ConcurrentHashMap.newKeySet();

        Peer(int portNumber) {
            address = "127.0.0.1:" + portNumber;
            network = new PeerNetwork(loops, address, "secret", null);
            network.shareConnections(LOOPS, shares::get);
            port = network.listen(
                    group, new InetSocketAddress(InetAddress.getLoopbackAddress(), portNumber), (_, packet) -> {
                        // The first packets may be read before the connection has moved to its loop.
                        if (packet[1] == 1) {
                            readers.add(Thread.currentThread());
                        }
                        sendingLoops.add(packet[0]);
                    });
        }

        void keepSendingTo(Peer other) {
            for (byte index = 0; index < LOOPS; index++) {
                byte loop = index;
                var _ = loops.get(loop)
                        .scheduleWithFixedDelay(
                                () -> network.send(
                                        loop, other.address, new byte[] {loop, (byte) (other.heardAll() ? 1 : 0)}),
                                0,
                                20,
                                TimeUnit.MILLISECONDS);
            }
        }

        boolean heardAll() {
            return sendingLoops.size() == LOOPS;
        }
    }

    @AfterEach
    void stop() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void allLoopsReachAPeerThroughOneOfThem() throws Exception {
        Peer from = new Peer(freePort());
        Peer to = new Peer(freePort());
        from.keepSendingTo(to);
        waitUntil(() -> !to.readers.isEmpty());
        to.sendingLoops.clear();
        waitUntil(to::heardAll);
        assertThat(to.readers).hasSize(1);

        shares.set(false);

        waitUntil(() -> to.readers.size() == LOOPS);
    }

    @Test
    void twoProcessesAtOneAddressAreNoticedOnALoopOtherThanTheFirst() throws Exception {
        Peer witness = new Peer(freePort());
        int portNumber = freePort();
        while (new Carriers(loops, witness.address, () -> true, (_, _, _) -> {}, (_, _) -> {})
                        .loopOf("127.0.0.1:" + portNumber)
                == 0) {
            portNumber = freePort();
        }
        witness.network.require(() -> FeatureLevel.V0_6);
        Peer old = new Peer(portNumber);
        witness.keepSendingTo(old);
        old.keepSendingTo(witness);
        waitUntil(old::heardAll);

        old.port.close().sync();
        Peer fresh = new Peer(portNumber);
        fresh.keepSendingTo(witness);

        waitUntil(() -> fresh.heardAll() && witness.network.sharedAddresses().contains(old.address));
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        for (int waitedMs = 0; !condition.getAsBoolean(); waitedMs += 10) {
            assertThat(waitedMs).isLessThan(PATIENCE_MS);
            Thread.sleep(10);
        }
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
