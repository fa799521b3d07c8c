package pay.tessaly.engine.connector;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.SealedLinks;

/** One node's {@link Connector}, with the little that its reactors share: the provider's clock, and the account that a key leads to. */
public final class NodeConnector {
    /** A node asks for its gateway's profile every ten seconds, which would use up a month's reads in a day. */
    private static final long ACCOUNT_KEPT_MS = 86_400_000;

    private static final long HINT_EVERY_MS = 1000;

    private record Access(URI url, String key) {}

    private record Known(Connector.Account account, long readMs) {}

    private final Connector calls;
    private final GatewayLinks.Dialer dialer;
    private final List<Reactor> reactors;
    private final Seal seal;
    private final boolean mayStartEmpty;
    private final ProviderClock clock = new ProviderClock();
    private final Map<Access, Known> accounts = new ConcurrentHashMap<>();
    private final AtomicLong nextBusyHintMs = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong nextHintMs = new AtomicLong(Long.MIN_VALUE);

    /**
     * @param dialer reaches the provider itself
     * @param mayStartEmpty whether the provider is a simulator, which may come back as another account
     */
    public NodeConnector(
            Connector calls, GatewayLinks.Dialer dialer, List<Reactor> reactors, Seal seal, boolean mayStartEmpty) {
        this.seal = seal;
        this.calls = calls;
        this.dialer = dialer;
        this.reactors = reactors;
        this.mayStartEmpty = mayStartEmpty;
    }

    /** A client that takes the requests of the gateway protocol. */
    public HttpGateway.Endpoint dial(int reactor, URI url) {
        return new BuiltInAdapter(this, reactors.get(reactor), url, dialer.dial(reactor, url));
    }

    public ProviderLine lineOn(Reactor reactor, GatewayLinks links) {
        return new ProviderLine(this, reactor, links, dialer);
    }

    public Connector calls() {
        return calls;
    }

    /** What the node may store of it. */
    Operation sealed(Operation shown) {
        return shown.state() instanceof Operation.Challenged(String url)
                ? shown.with(new Operation.Challenged(SealedLinks.close(url, seal)))
                : shown;
    }

    ProviderClock clock() {
        return clock;
    }

    boolean mayStartEmpty() {
        return mayStartEmpty;
    }

    Errand errand(
            Reactor reactor,
            HttpGateway.Endpoint provider,
            String key,
            long timeoutMs,
            Consumer<Errand.Failure> failed) {
        HttpGateway.Endpoint guarded = (request, leftMs, then) ->
                provider.send(request, leftMs, answer -> reactor.bulkhead().execute(() -> then.accept(answer)));
        return new Errand(reactor.loop(), guarded, clock, key, timeoutMs, failed);
    }

    Connector.@Nullable Account knownAt(URI url, String key) {
        Known known = accounts.get(new Access(url, key));
        return known == null ? null : known.account;
    }

    void forget(URI url, String key) {
        accounts.remove(new Access(url, key));
    }

    /** Its id is the one that the cluster binds. One that is too old serves on while it can't be read again. */
    void withAccount(Errand errand, URI url, long nowMs, Consumer<Connector.Account> then) {
        var access = new Access(url, errand.secret());
        Known known = accounts.get(access);
        if (known != null
                && (nowMs - known.readMs < ACCOUNT_KEPT_MS
                        || !accounts.replace(access, known, new Known(known.account, nowMs)))) {
            then.accept(known.account);
            return;
        }
        calls.account(known == null ? errand : errand.failingTo(_ -> then.accept(known.account)), read -> {
            var account =
                    new Connector.Account(LogShard.ACCOUNT_PREFIX + calls.name() + ':' + read.id(), read.currencies());
            if (errand.nowMs() < 0) {
                errand.fail(Errand.Failure.UNKNOWN);
            } else {
                accounts.put(access, new Known(account, nowMs));
                then.accept(account);
            }
        });
    }

    /** See {@link LogMessage.Hint}. */
    void hint(Reactor reactor, boolean isBusy) {
        AtomicLong next = isBusy ? nextBusyHintMs : nextHintMs;
        long nowMs = reactor.loop().nowMs();
        long dueMs = next.get();
        if (nowMs >= dueMs && next.compareAndSet(dueMs, nowMs + HINT_EVERY_MS)) {
            LogShard.hint(reactor, isBusy);
        }
    }
}
