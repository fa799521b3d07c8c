package pay.tessaly.engine.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.health.NodeHealth;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * Holds one node to its cluster's {@link GatewaySettings}. After every start the node calls no gateway until that has
 * proved to be the cluster's, and it isn't ready until it has tried its key. It also gives the cluster the settings
 * that it lacks, and probes the gateways that orders can choose among.
 */
public final class GatewayWatch {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayWatch.class);
    private static final String CHECK = "gateway";
    private static final long TICK_MS = 1000;
    private static final long FOUNDING_POLL_MS = 20;

    /** About this many nodes offer the cluster a missing setting at each tick, however many there are. */
    private static final int OFFERS_PER_TICK = 3;

    /** And this many probe a gateway that is quiet, but has given no cause for doubt. */
    private static final int PROBES_PER_TICK = 16;

    private final GatewaySettings clusterSettings;
    private final Reactor reactor;
    private final String self;
    private final GatewayLinks links;
    private final Supplier<Gateways> gateways;
    private final GatewayIdentity.Books books;
    private final List<GatewayIdentity> identities = new CopyOnWriteArrayList<>();
    private final List<ClosingTrial> trials = new ArrayList<>();

    /** By place, the entry that its identity goes by. */
    private final Map<Integer, GatewayEntry> followed = new HashMap<>();

    private final Map<Integer, String> logged = new HashMap<>();
    private volatile boolean ticked;
    private long reportedVersion;

    /** @param gateways this reactor's. It is asked only once the cluster is founded */
    public GatewayWatch(
            GatewaySettings clusterSettings,
            Reactor reactor,
            String self,
            GatewayLinks links,
            Supplier<Gateways> gateways,
            BookedOperations captures,
            BookedOperations holds) {
        this.clusterSettings = clusterSettings;
        this.reactor = reactor;
        this.self = self;
        this.links = links;
        this.gateways = gateways;
        books = new GatewayIdentity.Books(
                captures,
                holds,
                () -> new References(reactor.view().placement().clusterName()),
                place -> new UsedKeys(reactor, links).hasChanged(requireNonNull(followed.get(place))));
    }

    private void follow(GatewayEntry entry) {
        int place = entry.place();
        GatewayEntry before = followed.put(place, entry);
        if (before == null) {
            trials.add(new ClosingTrial(reactor, place, links));
            var identity = new GatewayIdentity(
                    clusterSettings,
                    place,
                    links.to(place, reactor),
                    links.flags().key(),
                    reactor.loop()::schedule,
                    books,
                    this::setOnce,
                    this::report);
            identity.follow(entry, ticked);
            identities.add(identity);
        } else if (!entry.isReachedLike(before)) {
            // A new key says nothing of this node's own flag.
            GatewayIdentity identity = identities.get(place);
            identity.follow(entry, !entry.url().isEmpty() || identity.isProved());
        }
    }

    /** Must come before the node's own start. */
    public GatewayWatch start() {
        reactor.view().health().requireAtStart(CHECK);
        reactor.loop().execute(this::awaitFounding);
        return this;
    }

    /** Any reactor may call it. */
    public HttpGateway.Endpoint guard(int place, Reactor caller, HttpGateway.Endpoint endpoint) {
        return new HttpGateway.Endpoint() {
            @Override
            public void send(Request request, long timeoutMs, Consumer<Response> then) {
                if (place < identities.size() ? identities.get(place).isProved() : ticked) {
                    endpoint.send(request, timeoutMs, then);
                } else if (place < identities.size()
                        && identities.get(place).isUnused()
                        && request.target().startsWith("/v1/settlements")) {
                    // After a restart, no shard serves until it has seen that feed to be empty.
                    endpoint.send(
                            request,
                            timeoutMs,
                            page -> then.accept(page.bodyText().strip().contains("\n") ? Response.NO_ANSWER : page));
                } else {
                    caller.loop().execute(() -> then.accept(Response.NO_ANSWER));
                }
            }

            @Override
            public void keyRefused() {
                if (place < identities.size()) {
                    identities.get(place).suspectKey();
                }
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
        GatewayRoster roster = GatewayRoster.of(reactor.view().newest());
        roster.all().forEach(this::follow);
        roster.all().forEach(new UsedKeys(reactor, links)::note);
        boolean offers = offers(reactor);
        identities.forEach(identity -> identity.attend(settings, offers));
        ticked = true;
        if (placement.version() != reportedVersion && roster.count() > 1) {
            reportedVersion = placement.version();
            report();
        }
        if (offers) {
            roster.all().stream()
                    .filter(entry ->
                            !entry.isRetired() && identities.get(entry.place()).isProved())
                    .forEach(entry -> trials.get(entry.place())
                            .attend(entry, gateways.get().at(entry.place()).gateway()));
        }
        if (roster.count() > 1 && !StandbySetting.isOn(placement)) {
            boolean hasTurn =
                    reactor.loop().random().nextInt(placement.members().size()) < PROBES_PER_TICK;
            roster.all().stream()
                    // Holds that a failover has left at a retired one are voided once it answers again.
                    .filter(entry -> !entry.isRetired()
                            || (entry.state() != GatewayEntry.State.CLOSED
                                    && gateways.get()
                                            .at(entry.place())
                                            .health()
                                            .isSilent(reactor.loop().nowMs())))
                    .map(entry -> gateways.get().at(entry.place()))
                    .filter(gateway -> gateway.health().needsProbe(hasTurn))
                    .forEach(GatewayScheduler::probe);
        }
    }

    /** One gateway of several only loses its orders. Two that are other accounts are the sign of a list in another order. */
    private void report() {
        List<GatewayIdentity> inUse = new ArrayList<>();
        List<String> faults = new ArrayList<>();
        followed.forEach((place, entry) -> {
            String fault = faultOf(entry);
            gateways.get().at(place).health().setFault(fault);
            if (!fault.equals(logged.put(place, fault)) && !fault.isEmpty() && followed.size() > 1) {
                LOG.warn("gateway {} can't be used: {}", entry.name(), fault);
            }
            if (!entry.isRetired()) {
                inUse.add(identities.get(place));
                faults.add(fault);
            }
        });
        faults.removeIf(String::isEmpty);
        NodeHealth health = reactor.view().health();
        if ((!faults.isEmpty() && faults.size() == inUse.size())
                || inUse.stream().filter(GatewayIdentity::isOtherAccount).count() > 1) {
            health.fail(CHECK, faults.getFirst());
        } else if (inUse.stream().allMatch(GatewayIdentity::wasTried)) {
            health.pass(CHECK);
        }
    }

    private String faultOf(GatewayEntry entry) {
        // Two names of one account show only once something has settled there.
        AccountReader accounts = new AccountReader(reactor, links);
        GatewayRoster roster = GatewayRoster.of(reactor.view().newest());
        for (int earlier = 0; earlier < entry.place(); earlier++) {
            if (!roster.isRetired(earlier)
                    && accounts.recordedAt(entry.place()).isSurely(accounts.recordedAt(earlier))) {
                return "it is the same account as gateway %s; drain and retire it".formatted(roster.nameAt(earlier));
            }
        }
        return links.keyOf(entry) == null
                ? "the key of gateway " + entry.name()
                        + " was saved under another TPAY_CLUSTER_SECRET; give it again with `tpay gateways set`"
                : identities.get(entry.place()).fault();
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
