package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A server on a free port, whose targets choose how it answers, and a loop to call it from. */
final class Fixture implements AutoCloseable {
    static final ServerLimits STANDARD = new ServerLimits(
            32_768,
            128 << 20,
            30_000,
            120_000,
            target -> target.equals("/upload") ? 8 << 20 : HttpServer.BODY_BYTES_MAX);

    final EventLoopGroup serverLoops = EventLoops.create("test-server", 1);
    final EventLoop clientLoop = EventLoops.create("test-client", 1).next();
    final AtomicInteger handled = new AtomicInteger();
    final AtomicInteger hurried = new AtomicInteger();
    final HttpServer server;

    private final List<Runnable> held = new ArrayList<>();

    Fixture() {
        this(STANDARD, null);
    }

    Fixture(ServerLimits limits, @Nullable SslContext tls) {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = HttpServer.startWithLimits(serverLoops, address, tls, this::handler, limits);
    }

    private Handler handler(EventLoop loop) {
        return (request, respond) -> {
            handled.incrementAndGet();
            String seen = request.method() + " " + request.target() + " "
                    + request.headers().get("x-note");
            var echo = new Response(200, Headers.of("x-seen", seen), request.body());
            switch (request.target()) {
                case "/never" -> {}
                case "/hold" -> held.add(() -> respond.accept(echo));
                case "/wait" ->
                    ((Responder) respond).whenHurried(() -> {
                        hurried.incrementAndGet();
                        respond.accept(echo);
                    });
                case "/slow" -> loop.schedule(() -> respond.accept(echo), 200, TimeUnit.MILLISECONDS);
                case "/large" -> respond.accept(new Response(200, Headers.NONE, new byte[3 << 20]));
                case "/agent" ->
                    respond.accept(new Response(
                            200, Headers.of("x-seen", "" + request.headers().get("user-agent")), BodyBuffer.EMPTY));
                case "/throw" -> throw new IllegalStateException("planted");
                default -> respond.accept(echo);
            }
        };
    }

    void releaseHeld() {
        serverLoops.execute(() -> held.forEach(Runnable::run));
    }

    URI url(String path) {
        return URI.create("http://127.0.0.1:" + server.port() + path);
    }

    HttpClient client(Protocol protocol) {
        return new HttpClient(clientLoop, url(""), null, protocol);
    }

    Socket socket(String sent) throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        socket.setSoTimeout(10_000);
        socket.getOutputStream().write(sent.getBytes(UTF_8));
        return socket;
    }

    CompletableFuture<Response> send(HttpClient client, Request request, long timeoutMs) {
        var answer = new CompletableFuture<Response>();
        clientLoop.execute(() -> client.send(request, timeoutMs, answer::complete));
        return answer;
    }

    Response post(HttpClient client, String target, byte[] body) {
        return send(client, new Request("POST", target, Headers.of("x-note", "hi"), body), 20_000)
                .join();
    }

    @Override
    public void close() {
        server.close();
        serverLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        clientLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
