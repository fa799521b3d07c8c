package pay.tessaly.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.io.PeerNetwork;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.HttpServer;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * Netty fails a dial in its own way when the process has no file descriptor left: on another thread, and with a channel
 * that never closes. Each test dials once beforehand, since no class can be loaded meanwhile.
 */
class NoSocketsLeftTest {
    private static final int RLIMIT_NOFILE = 7;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final EventLoop loop = EventLoops.create("lane", 1).next();

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aPeerIsDialledAgainAfterwards() throws Throwable {
        int port;
        try (ServerSocket free = new ServerSocket(0, 1, LOOPBACK)) {
            port = free.getLocalPort();
        }
        Semaphore received = new Semaphore(0);
        new PeerNetwork(List.of(loop), "127.0.0.1:" + port, "secret", null)
                .listen(loop, new InetSocketAddress(LOOPBACK, port), (_, _) -> received.release());
        assertThat(reaches(network(), port, received, 50)).isTrue();

        PeerNetwork unlucky = network();
        Thread.sleep(200);
        received.drainPermits();
        assertThat(withoutDescriptors(() -> reaches(unlucky, port, received, 3)))
                .isFalse();
        assertThat(reaches(unlucky, port, received, 50)).isTrue();
    }

    private PeerNetwork network() {
        return new PeerNetwork(List.of(loop), "127.0.0.1:1", "secret", null);
    }

    private boolean reaches(PeerNetwork network, int port, Semaphore received, int tries) throws InterruptedException {
        for (int left = tries; left > 0; left--) {
            loop.execute(() -> network.send(0, "127.0.0.1:" + port, new byte[7]));
            if (received.tryAcquire(100, TimeUnit.MILLISECONDS)) {
                return true;
            }
        }
        return false;
    }

    @Test
    void aCallFailsOnItsOwnLoop() throws Throwable {
        Response ok = new Response(200, Headers.NONE, new byte[0]);
        try (HttpServer server = HttpServer.start(
                loop, new InetSocketAddress(LOOPBACK, 0), null, _ -> (_, respond) -> respond.accept(ok))) {
            URI url = URI.create("http://127.0.0.1:" + server.port());
            assertThat(call(url)).isEqualTo("200 on the loop");
            assertThat(withoutDescriptors(() -> call(url))).isEqualTo("0 on the loop");
        }
    }

    private String call(URI url) throws Exception {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        loop.execute(() -> new HttpClient(loop, url, null)
                .send(
                        Request.get("/", Headers.NONE),
                        5000,
                        answer ->
                                outcome.complete(answer.status() + (loop.inEventLoop() ? " on the loop" : " off it"))));
        return outcome.get(10, TimeUnit.SECONDS);
    }

    private static <T> T withoutDescriptors(Callable<T> work) throws Throwable {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment usual = arena.allocate(JAVA_LONG, 2);
            limit("getrlimit", usual);
            limit("setrlimit", arena.allocateFrom(JAVA_LONG, 0, usual.getAtIndex(JAVA_LONG, 1)));
            try {
                return work.call();
            } finally {
                limit("setrlimit", usual);
            }
        }
    }

    @SuppressWarnings("restricted")
    private static void limit(String function, MemorySegment softAndHard) throws Throwable {
        Linker linker = Linker.nativeLinker();
        int result = (int) linker.downcallHandle(
                        linker.defaultLookup().findOrThrow(function),
                        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS))
                .invokeExact(RLIMIT_NOFILE, softAndHard);
        assertThat(result).isZero();
    }
}
