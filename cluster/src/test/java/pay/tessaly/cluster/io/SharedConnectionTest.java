package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

/** Two nodes that have dialled each other use one connection both ways. Which one is drawn at random. */
class SharedConnectionTest {
    private static final int PATIENCE_MS = 15_000;

    private final List<Peer> peers = new ArrayList<>();

    private final class Peer {
        final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        final BlockingQueue<String> senders = new LinkedBlockingQueue<>();
        final PeerNetwork network;
        final int port;

        Peer(int port, int claimedPort) {
            this.port = port;
            network = new PeerNetwork(List.of(group.next()), address(claimedPort), "secret", null);
            network.listen(
                    group,
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                    (from, _) -> senders.add(from));
            peers.add(this);
        }

        Peer(int port) {
            this(port, port);
        }

        void send(Peer to) {
            group.execute(() -> network.send(0, address(to.port), new byte[7]));
        }

        void stop() {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @AfterEach
    void stop() {
        peers.forEach(Peer::stop);
    }

    @Test
    void oneConnectionIsLeftAndNoPacketIsLost() throws Exception {
        Peer one = new Peer(freePort());
        Peer other = new Peer(freePort());
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PATIENCE_MS);
        do {
            assertThat(System.nanoTime()).isLessThan(deadlineNs);
            exchange(one, other);
            Thread.sleep(50);
        } while (connectionsTo(one) + connectionsTo(other) > 1);
        exchange(one, other);
    }

    @RepeatedTest(6)
    void aPeerThatRestartsIsReachedAgain() throws Exception {
        Peer one = new Peer(freePort());
        Peer other = new Peer(freePort());
        exchange(one, other);
        exchange(one, other);
        other.stop();

        Peer restarted = new Peer(other.port);
        for (int tries = 0; restarted.senders.poll(50, TimeUnit.MILLISECONDS) == null; tries++) {
            assertThat(tries).isLessThan(PATIENCE_MS / 50);
            one.send(restarted);
        }
        exchange(restarted, one);
    }

    @RepeatedTest(6)
    void aDoubleThatClaimsAnAddressGetsNoneOfItsPackets() throws Exception {
        Peer one = new Peer(freePort());
        Peer other = new Peer(freePort());
        Peer twin = new Peer(freePort(), other.port);
        exchange(one, other);
        for (int round = 0; round < 3; round++) {
            twin.send(one);
            assertThat(one.senders.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isNotNull();
            exchange(one, other);
        }
        assertThat(twin.senders).isEmpty();
    }

    private static void exchange(Peer one, Peer other) throws InterruptedException {
        one.send(other);
        other.send(one);
        assertThat(other.senders.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo(address(one.port));
        assertThat(one.senders.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo(address(other.port));
    }

    /** Counts established sockets by their local port, in the kernel's tables. */
    private static long connectionsTo(Peer peer) throws IOException {
        long count = 0;
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                count += line.matches(" *\\d+: \\w+:%04X \\S+ 01 .*".formatted(peer.port)) ? 1 : 0;
            }
        }
        return count;
    }

    private static String address(int port) {
        return "127.0.0.1:" + port;
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
