package pay.tessaly.gatewaysimulator;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Statement;
import pay.tessaly.gatewaysimulator.rules.Provider;
import pay.tessaly.gatewaysimulator.rules.SimulatedGateway;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.Handler;
import pay.tessaly.http.HttpServer;

/** The simulated gateway on a port. */
public final class GatewayServer implements AutoCloseable {
    /** Enough that threads rarely meet, and that no rehash at 120 million keys takes more than milliseconds. */
    private static final int STRIPES = 1024;

    private final SimulatedGateway gateway;
    private final @Nullable StateFile state;
    private final EventLoopGroup loops;
    private final HttpServer server;

    public GatewayServer(InetSocketAddress address, int threads, String key, String webhookSecret, Schedule schedule) {
        this(address, null, false, threads, key, webhookSecret, schedule, Statement.TRUTH, null, null);
    }

    /** One that plays a real provider. */
    public GatewayServer(
            InetSocketAddress address,
            int threads,
            String key,
            String webhookSecret,
            Schedule schedule,
            Provider played) {
        this(address, null, false, threads, key, webhookSecret, schedule, Statement.TRUTH, null, played);
    }

    GatewayServer(
            InetSocketAddress address,
            @Nullable SslContext tls,
            boolean http1,
            int threads,
            String key,
            String webhookSecret,
            Schedule schedule,
            Statement statement,
            @Nullable StateFile state,
            @Nullable Provider played) {
        this.state = state;
        WallClock clock = WallClock.start();
        LongFunction<SimulatedGateway> withSalt = salt -> {
            var made = new SimulatedGateway(key, webhookSecret, salt, STRIPES);
            if (played != null) {
                made.playAs(played);
            }
            return made;
        };
        // Ids don't follow the seed: several processes, and one that has forgotten, must never issue the same id.
        gateway = state != null && state.exists()
                ? state.load(withSalt, clock.nowUs())
                : withSalt.apply(new SecureRandom().nextLong());
        gateway.schedule(schedule, clock.nowUs());
        gateway.state(statement);
        loops = EventLoops.create("gateway", threads);
        Function<EventLoop, Handler> handlers = loop -> gateway.handler(new LoopSurroundings(loop, clock));
        try {
            server = http1
                    ? HttpServer.startHttp1(loops, address, handlers)
                    : HttpServer.startRoomy(loops, address, tls, handlers);
        } catch (UncheckedIOException e) {
            stopLoops();
            throw e;
        }
        gateway.showChallengesAt((tls == null ? "http://" : "https://") + authority(address, server.port()));
        if (state != null) {
            state.forget();
        }
    }

    private static String authority(InetSocketAddress bound, int port) {
        return NetUtil.toSocketAddressString(
                bound.getAddress().isAnyLocalAddress() ? "localhost" : bound.getHostString(), port);
    }

    /** Replaces what its profile says. */
    public void state(Statement statement) {
        gateway.state(statement);
    }

    public int port() {
        return server.port();
    }

    @Override
    public void close() {
        server.close();
        stopLoops();
        if (state != null) {
            state.save(gateway);
        }
    }

    private void stopLoops() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
