package pay.tessaly.cluster.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Network;

/** What a stranger at the port between nodes can cost a node. */
class PeerNetworkTest {
    private static final int PATIENCE_MS = 8000;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final BlockingQueue<Integer> receivedSizes = new LinkedBlockingQueue<>();
    private final int port = freePort();
    private final PeerNetwork listener = new PeerNetwork(List.of(group.next()), "127.0.0.1:" + port, "secret", null);

    PeerNetworkTest() throws IOException {
        listener.listen(
                group,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                (_, packet) -> receivedSizes.add(packet.length));
    }

    @AfterEach
    void stop() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aStrangersLongFrameClosesItsConnectionAtOnce() throws IOException {
        try (Socket stranger = connect()) {
            stranger.getOutputStream()
                    .write(new Encoder().fixed32(Handshake.MAX_FRAME_BYTES + 1).toBytes());
            assertClosed(stranger);
        }
    }

    @Test
    void seededNonsenseReachesNoReceiver() throws Exception {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Encoder frames = new Encoder();
            for (int frame = 0; frame < 3; frame++) {
                byte[] bytes = new byte[random.nextInt(40)];
                for (int i = 0; i < bytes.length; i++) {
                    bytes[i] = (byte) random.nextInt(random.nextBoolean() ? 3 : 256);
                }
                frames.fixed32(bytes.length).raw(bytes, 0, bytes.length);
            }
            try (Socket stranger = connect()) {
                stranger.getOutputStream().write(frames.toBytes());
                assertClosed(stranger);
            }
        }
        send("another secret", 1);
        send("secret", 7);
        assertThat(receivedSizes.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo(7);
        assertThat(receivedSizes).isEmpty();
    }

    @Test
    void aPeersOversizedPacketIsNotDelivered() throws Exception {
        send("secret", PeerNetwork.MAX_TAKEN_BYTES + 1);
        send("secret", 7);
        assertThat(receivedSizes.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo(7);
        assertThat(receivedSizes.poll(500, TimeUnit.MILLISECONDS)).isNull();
    }

    @Test
    void anEntryThatAnOlderReleaseLetOutgrowItsPacketIsDelivered() throws Exception {
        send("secret", Network.MAX_PACKET_BYTES + 1);
        assertThat(receivedSizes.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo(Network.MAX_PACKET_BYTES + 1);
    }

    @Test
    void aPeerIsReachedByName() throws Exception {
        InetSocketAddress at = new InetSocketAddress(InetAddress.getLoopbackAddress(), freePort());
        String name = "localhost:" + at.getPort();
        new PeerNetwork(List.of(group.next()), name, "secret", null)
                .listen(group, at, (_, packet) -> receivedSizes.add(packet.length));
        keepSending(network("secret"), name);
        assertThat(receivedSizes.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo(7);
    }

    /** The first node stays alive and keeps its connections, but the address comes to lead to its rightful holder. */
    @Test
    void aNodeOfAnotherAddressIsOnlyIntroduced() throws Exception {
        InetSocketAddress at = new InetSocketAddress(InetAddress.getLoopbackAddress(), freePort());
        String address = "127.0.0.1:" + at.getPort();
        Channel wrongPort = new PeerNetwork(List.of(group.next()), "other:1", "secret", null)
                .listen(group, at, (_, packet) -> receivedSizes.add(packet.length));
        BlockingQueue<String> introduced = new LinkedBlockingQueue<>();
        listener.onIntroduced(introduced::add);
        keepSending(listener, address);
        assertThat(introduced.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo("other:1");

        wrongPort.close().sync();
        AtomicBoolean holderHeard = new AtomicBoolean();
        new PeerNetwork(List.of(group.next()), address, "secret", null)
                .listen(group, at, (_, _) -> holderHeard.set(true));

        waitUntil(holderHeard::get);
        assertThat(receivedSizes).isEmpty();
    }

    /** The old process stops listening, which is how its address comes to lead elsewhere. */
    @Test
    void aKeptConnectionYieldsToTheAddressesNewHolder() throws Exception {
        InetSocketAddress at = new InetSocketAddress(InetAddress.getLoopbackAddress(), freePort());
        String address = "127.0.0.1:" + at.getPort();
        PeerNetwork old = new PeerNetwork(List.of(group.next()), address, "secret", null);
        PeerNetwork fresh = new PeerNetwork(List.of(group.next()), address, "secret", null);
        AtomicBoolean oldHeard = new AtomicBoolean();
        AtomicBoolean freshHeard = new AtomicBoolean();

        Channel oldPort = old.listen(group, at, (_, _) -> oldHeard.set(true));
        keepSending(listener, address);
        keepSending(old, "127.0.0.1:" + port);
        waitUntil(oldHeard::get);

        oldPort.close().sync();
        fresh.listen(group, at, (_, _) -> freshHeard.set(true));
        keepSending(fresh, "127.0.0.1:" + port);

        waitUntil(() -> freshHeard.get()
                && old.supplantedMs() > 0
                && listener.sharedAddresses().contains(address));
        assertThat(fresh.supplantedMs()).isZero();
    }

    private void keepSending(PeerNetwork from, String to) {
        var _ = group.scheduleWithFixedDelay(() -> from.send(0, to, new byte[7]), 0, 50, TimeUnit.MILLISECONDS);
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        for (int waitedMs = 0; !condition.getAsBoolean(); waitedMs += 10) {
            assertThat(waitedMs).isLessThan(2 * PATIENCE_MS);
            Thread.sleep(10);
        }
    }

    @Test
    void aPacketInTheSameReadAsTheProofArrives() throws Exception {
        try (Socket peer = connect()) {
            peer.getOutputStream().write(frames(greeting(5, 5)));
            DataInputStream in = new DataInputStream(peer.getInputStream());
            Decoder greeting = new Decoder(in.readNBytes(in.readInt()));
            assertThat(greeting.number()).isEqualTo(5);
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec("secret".getBytes(UTF_8), "HmacSHA256"));
            byte[] proof = mac.doFinal(
                    new Encoder().flag(true).bytes(greeting.bytes()).text("a:1").toBytes());

            peer.getOutputStream()
                    .write(frames(
                            new Encoder().text("a:1").bytes(proof).number(5), new Encoder().raw(new byte[7], 0, 7)));

            assertThat(receivedSizes.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo(7);
        }
    }

    /** The last two run 0.6, in a cluster that hasn't finished its upgrade to that. */
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "2, 2", "2, 3", "3, 3", "3, 4", "4, 4", "3, 5", "4, 5"})
    void aPeerBelowTheFloorGetsNoProof(int requires, int supports) throws IOException {
        try (Socket peer = connect()) {
            peer.getOutputStream().write(frames(greeting(requires, supports)));
            DataInputStream in = new DataInputStream(peer.getInputStream());
            in.readNBytes(in.readInt());
            assertThat(in.read()).isEqualTo(-1);
        }
    }

    private static Encoder greeting(int requires, int supports) {
        return new Encoder().number(requires).bytes(new byte[16]).number(supports);
    }

    private static byte[] frames(Encoder... frames) {
        Encoder all = new Encoder();
        for (Encoder frame : frames) {
            all.fixed32(frame.size()).raw(frame.toBytes(), 0, frame.size());
        }
        return all.toBytes();
    }

    @Test
    void silentStrangersMakeWayForAPeer() throws Exception {
        List<Socket> strangers = new ArrayList<>();
        try {
            while (strangers.size() <= PeerNetwork.MAX_STRANGERS) {
                strangers.add(connect());
            }
            assertClosed(strangers.getFirst());
            send("secret", 7);
            assertThat(receivedSizes.poll(PATIENCE_MS, TimeUnit.MILLISECONDS)).isEqualTo(7);
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    private PeerNetwork network(String secret) {
        return new PeerNetwork(List.of(group.next()), "127.0.0.1:1", secret, null);
    }

    private void send(String secret, int bytes) {
        PeerNetwork peer = network(secret);
        group.execute(() -> peer.send(0, "127.0.0.1:" + port, new byte[bytes]));
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(PATIENCE_MS);
        return socket;
    }

    /** Sooner than the handshake's own timeout. */
    private static void assertClosed(Socket socket) throws IOException {
        assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(Handshake.MAX_FRAME_BYTES);
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
