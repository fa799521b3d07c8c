package pay.tessaly.http;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Prints the CPU that one call costs the client's and the server's event loop, system time included, over loopback.
 * Arguments: HTTP_2 or HTTP_1_1, calls a second, and the milliseconds between bursts.
 */
final class CallCostBenchmark {
    private static final int WARM_UP_S = 6;
    private static final int MEASURED_S = 6;
    private static final byte[] REQUEST = new byte[150];
    private static final byte[] ANSWER = new byte[230];

    private final EventLoop clientLoop = EventLoops.create("client", 1).next();
    private final EventLoop serverLoop = EventLoops.create("server", 1).next();
    private long sent;
    private long answered;

    private record Sample(long clientNs, long serverNs, long answered) {}

    public static void main(String[] arguments) throws Exception {
        new CallCostBenchmark()
                .run(Protocol.valueOf(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        System.exit(0);
    }

    private void run(Protocol protocol, int callsPerS, int burstMs) throws Exception {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        HttpServer server = HttpServer.start(serverLoop, address, null, _ -> CallCostBenchmark::answer);
        var client = new HttpClient(clientLoop, URI.create("http://127.0.0.1:" + server.port()), null, protocol);
        Runnable burst = () -> {
            for (int i = 0; i < callsPerS * burstMs / 1000; i++) {
                client.send(nextRequest(), 5000, response -> answered += response.status() == 200 ? 1 : 0);
            }
        };
        clientLoop.scheduleWithFixedDelay(burst, 500, burstMs, TimeUnit.MILLISECONDS);
        TimeUnit.SECONDS.sleep(WARM_UP_S);
        Sample first = sample();
        TimeUnit.SECONDS.sleep(MEASURED_S);
        Sample last = sample();
        long calls = last.answered - first.answered;
        System.out.printf(
                "%s, bursts of %d: %d calls/s, client %.2f us, server %.2f us%n",
                protocol,
                callsPerS * burstMs / 1000,
                calls / MEASURED_S,
                (last.clientNs - first.clientNs) / 1e3 / calls,
                (last.serverNs - first.serverNs) / 1e3 / calls);
    }

    private Request nextRequest() {
        var headers = Headers.of(
                "authorization", "Bearer 0123456789abcdef0123456789abcdef",
                "content-type", "application/json",
                "idempotency-key", "5f2c9a71d3e04b88:checkout-" + sent++ + ":capture:3");
        return new Request("POST", "/v1/captures", headers, REQUEST);
    }

    private static void answer(Request request, Consumer<Response> respond) {
        boolean valid = request.headers().get("authorization") != null
                && request.headers().get("idempotency-key") != null;
        respond.accept(new Response(valid ? 200 : 400, Headers.JSON, ANSWER));
    }

    private Sample sample() throws Exception {
        Callable<Long> cpuNs = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
        return new Sample(
                clientLoop.submit(cpuNs).get(),
                serverLoop.submit(cpuNs).get(),
                clientLoop.submit(() -> answered).get());
    }
}
