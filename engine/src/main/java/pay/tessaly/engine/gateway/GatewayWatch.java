package pay.tessaly.engine.gateway;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.health.NodeHealth;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * Holds one node to its cluster's {@link GatewaySettings}. After every start the node calls no gateway until that has
 * proved to be the cluster's, and it isn't ready until it has tried its key. It also gives the cluster the settings
 * that it lacks.
 */
public final class GatewayWatch {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayWatch.class);
    private static final String CHECK = "gateway";
    private static final long TICK_MS = 1000;
    private static final long FOUNDING_POLL_MS = 20;

    /** About this many nodes offer the cluster a missing setting at each tick, however many there are. */
    private static final int OFFERS_PER_TICK = 3;

    private final GatewaySettings clusterSettings;
    private final Reactor reactor;
    private final String self;
    private final List<GatewayIdentity> identities;
    private boolean ticked;

    /** @param endpoints one for each gateway, on this reactor */
    public GatewayWatch(
            GatewaySettings clusterSettings,
            Reactor reactor,
            String self,
            List<HttpGateway.Endpoint> endpoints,
            String key,
            BookedCaptures captures) {
        this.clusterSettings = clusterSettings;
        this.reactor = reactor;
        this.self = self;
        var books = new GatewayIdentity.Books(
                captures, () -> new References(reactor.view().placement().clusterName()));
        identities = IntStream.range(0, endpoints.size())
                .mapToObj(place -> new GatewayIdentity(
                        clusterSettings,
                        place,
                        endpoints.get(place),
                        key,
                        reactor.loop()::schedule,
                        books,
                        this::setOnce,
                        this::report))
                .toList();
    }

    /** Must come before the node's own start. */
    public GatewayWatch start() {
        reactor.view().health().requireAtStart(CHECK);
        reactor.loop().execute(this::awaitFounding);
        return this;
    }

    /** Any reactor may call it. */
    public HttpGateway.Endpoint guard(int place, Reactor caller, HttpGateway.Endpoint endpoint) {
        GatewayIdentity identity = identities.get(place);
        return new HttpGateway.Endpoint() {
            @Override
            public void send(Request request, long timeoutMs, Consumer<Response> then) {
                if (identity.isProved()) {
                    endpoint.send(request, timeoutMs, then);
                } else {
                    caller.loop().execute(() -> then.accept(Response.NO_ANSWER));
                }
            }

            @Override
            public void keyRefused() {
                identity.suspectKey();
            }
        };
    }

    private void awaitFounding() {
        if (reactor.view().hasPlacement() && reactor.view().placement().isFounded()) {
            clusterSettings.keyTtl().keep(reactor, self);
            tick();
            reactor.loop().every(TICK_MS, this::tick);
        } else {
            reactor.loop().schedule(FOUNDING_POLL_MS, this::awaitFounding);
        }
    }

    private void tick() {
        Placement placement = reactor.view().placement();
        Map<String, String> settings = placement.settings();
        long agreedMs = GatewaySettings.agreedKeyTtlMs(clusterSettings.keyTtlMs(), settings);
        if (!ticked && agreedMs < clusterSettings.keyTtlMs()) {
            LOG.warn(
                    "another node was given a shorter --gateway-key-ttl, so this one uses {} s too, until all have restarted with more",
                    agreedMs / 1000);
        }
        boolean offers = offers(reactor);
        identities.forEach(identity -> identity.attend(settings, offers));
        ticked = true;
    }

    private void report() {
        NodeHealth health = reactor.view().health();
        List<String> faults = identities.stream()
                .map(GatewayIdentity::fault)
                .filter(fault -> !fault.isEmpty())
                .toList();
        if (!faults.isEmpty()) {
            health.fail(CHECK, faults.getFirst());
        } else if (identities.stream().allMatch(GatewayIdentity::wasTried)) {
            health.pass(CHECK);
        }
    }

    /** Of two nodes that set it at once, the first holds. */
    private void setOnce(String name, String value) {
        Placement placement = reactor.view().placement();
        if (!placement.settings().containsKey(name)) {
            revise(reactor, placement, name, Map.of(name, value));
        }
    }

    /** The changes take effect together, and only while the settings under the prefix are as they were read. */
    static void revise(Reactor reactor, Placement read, String prefix, Map<String, String> changes) {
        var command = new DirectoryCommand.Revise(
                reactor.loop().random().nextLong(), prefix, read.settingsUnder(prefix), changes);
        reactor.router().write(Shard.DIRECTORY_ID, command, _ -> {});
    }

    /** Whether it is this node's turn to write a setting that any node could. */
    static boolean offers(Reactor reactor) {
        return reactor.loop()
                        .random()
                        .nextInt(reactor.view().placement().members().size())
                < OFFERS_PER_TICK;
    }

    static void configure(Reactor reactor, String name, String value) {
        var command = new DirectoryCommand.Configure(reactor.loop().random().nextLong(), name, value);
        reactor.router().write(Shard.DIRECTORY_ID, command, _ -> {});
    }
}
