package pay.tessaly.engine.gateway;

import java.net.URI;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Connects one node to each gateway, at the address and with the key that the {@link GatewayRoster} has at the time. Requests name its account. */
public record GatewayLinks(GatewayFlags flags, Seal seal, Dialer dialer) {
    /** By then the requests to an old address have timed out. */
    private static final long CLOSE_AFTER_MS = 60_000;

    /** Makes a client that answers on this reactor. */
    @FunctionalInterface
    public interface Dialer {
        HttpGateway.Endpoint dial(int reactor, URI url);

        /** A built-in connector takes the protocol's requests without a socket. The simulation watches them here. */
        default HttpGateway.Endpoint watch(int reactor, HttpGateway.Endpoint builtIn) {
            return builtIn;
        }
    }

    /** A client of its own, which follows the roster. Its callers give {@code TPAY_GATEWAY_KEY}, and it puts the gateway's own key there. */
    public HttpGateway.Endpoint to(int place, Reactor reactor) {
        return new Following(place, reactor);
    }

    /** A client for a gateway just as it is given, which needn't be in the roster. Close it afterwards. */
    public HttpGateway.Endpoint to(GatewayEntry entry, Reactor reactor) {
        return to(entry, accountAt(entry.place(), reactor), reactor);
    }

    /** @param account what its requests name, or null while the gateway is bound to none */
    public HttpGateway.Endpoint to(GatewayEntry entry, @Nullable String account, Reactor reactor) {
        String key = keyOf(entry);
        return key == null
                ? unreachable(reactor)
                : new Signing(dialer.dial(reactor.index(), urlOf(entry)), "Bearer " + key, account);
    }

    private static @Nullable String accountAt(int place, Reactor reactor) {
        View view = reactor.view();
        return view.hasPlacement() ? GatewayAccounts.of(view.newest()).accountAt(place) : null;
    }

    /** One for each gateway that the roster has whenever the list is read. */
    public <T> List<T> forEach(Reactor reactor, IntFunction<T> maker) {
        List<T> made = new ArrayList<>();
        return new AbstractList<>() {
            @Override
            public T get(int place) {
                while (made.size() <= place) {
                    made.add(maker.apply(made.size()));
                }
                return made.get(place);
            }

            @Override
            public int size() {
                View view = reactor.view();
                return Math.max(
                        flags.urls().size(),
                        view.hasPlacement() ? GatewayRoster.of(view.newest()).count() : 0);
            }
        };
    }

    public URI urlOf(GatewayEntry entry) {
        return flags.urlOf(entry);
    }

    public static boolean isSame(URI one, URI other) {
        return one.toString().replaceFirst("/+$", "").equals(other.toString().replaceFirst("/+$", ""));
    }

    /** Whether this node's requests to them would be alike. */
    public boolean leadAlike(GatewayEntry one, GatewayEntry other) {
        return isSame(urlOf(one), urlOf(other)) && Objects.equals(keyOf(one), keyOf(other));
    }

    /** Null if it was saved under another cluster secret. */
    public @Nullable String keyOf(GatewayEntry entry) {
        return entry.sealedKey().isEmpty() ? flags.key() : seal.open(entry.sealedKey());
    }

    private static HttpGateway.Endpoint unreachable(Reactor reactor) {
        return (_, _, then) -> reactor.loop().execute(() -> then.accept(Response.NOT_SENT));
    }

    private record Signing(
            HttpGateway.Endpoint client,
            String authorization,
            @Nullable String account) implements HttpGateway.Endpoint {
        @Override
        public void send(Request request, long timeoutMs, Consumer<Response> then) {
            String named = request.target().equals(StatedProfile.PATH) ? null : account;
            Headers headers = new SignedHeaders(request.headers(), authorization, named);
            client.send(new Request(request.method(), request.target(), headers, request.body()), timeoutMs, then);
        }

        @Override
        public void close() {
            client.close();
        }
    }

    /** A view, since every call passes through it. */
    private record SignedHeaders(
            Headers given, String authorization, @Nullable String account) implements Headers {
        @Override
        public @Nullable String get(String name) {
            return switch (name) {
                case "authorization" -> authorization;
                case StatedProfile.ACCOUNT_HEADER -> account;
                default -> given.get(name);
            };
        }

        @Override
        public void forEach(BiConsumer<String, String> field) {
            given.forEach((name, value) -> field.accept(name, name.equals("authorization") ? authorization : value));
            if (account != null) {
                field.accept(StatedProfile.ACCOUNT_HEADER, account);
            }
        }
    }

    private final class Following implements HttpGateway.Endpoint {
        private final int place;
        private final Reactor reactor;
        private long version = Long.MIN_VALUE;
        private @Nullable GatewayEntry reached;
        private @Nullable String named;
        private HttpGateway.Endpoint client;

        Following(int place, Reactor reactor) {
            this.place = place;
            this.reactor = reactor;
            client = unreachable(reactor);
        }

        @Override
        public void send(Request request, long timeoutMs, Consumer<Response> then) {
            Placement newest = reactor.view().hasPlacement() ? reactor.view().newest() : null;
            if (newest == null || newest.version() != version) {
                version = newest == null ? version : newest.version();
                GatewayEntry entry =
                        newest == null ? null : GatewayRoster.of(newest).at(place);
                follow(entry == null && place < flags.urls().size() ? GatewayEntry.ofFlag(place) : entry);
            }
            client.send(request, timeoutMs, then);
        }

        private void follow(@Nullable GatewayEntry entry) {
            String account = accountAt(place, reactor);
            if (entry != null
                    && (reached == null || !entry.isReachedLike(reached) || !Objects.equals(account, named))) {
                if (reached != null) {
                    reactor.loop().schedule(CLOSE_AFTER_MS, client::close);
                }
                reached = entry;
                named = account;
                client = to(entry, account, reactor);
            }
        }
    }
}
