package pay.tessaly.engine.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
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
 * stated the cluster's account, and it isn't ready until it has tried its key. It also gives the cluster the settings
 * that it lacks, and probes the gateways that orders can choose among.
 */
public final class GatewayWatch {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayWatch.class);

    /** The health check. It fails only if no gateway that is in use can be called. */
    public static final String CHECK = "gateway";

    private static final long TICK_MS = 1000;
    private static final long FOUNDING_POLL_MS = 20;

    /** About this many nodes offer the cluster a missing setting at each tick, however many there are. */
    private static final int OFFERS_PER_TICK = 3;

    /** And this many probe a gateway that is quiet, but has given no cause for doubt. */
    private static final int PROBES_PER_TICK = 16;

    private static final Comparator<GatewayEntry> CLAIMS =
            Comparator.comparing(GatewayEntry::isRetired).thenComparingInt(GatewayEntry::place);

    private final GatewaySettings clusterSettings;
    private final Reactor reactor;
    private final String self;
    private final GatewayLinks links;
    private final Supplier<Gateways> gateways;
    private final BindingCheck check;
    private final GatewayTime time;
    private final List<AccountWatch> accounts = new CopyOnWriteArrayList<>();
    private final Map<Integer, String> logged = new HashMap<>();
    private volatile boolean ticked;

    /** @param gateways this reactor's. It is asked only once the cluster is founded */
    public GatewayWatch(
            GatewaySettings clusterSettings,
            Reactor reactor,
            String self,
            GatewayLinks links,
            Supplier<Gateways> gateways,
            BindingCheck check,
            GatewayTime time) {
        this.time = time;
        this.clusterSettings = clusterSettings;
        this.reactor = reactor;
        this.self = self;
        this.links = links;
        this.gateways = gateways;
        this.check = check;
    }

    private void follow(GatewayEntry entry) {
        if (entry.place() == accounts.size()) {
            var account = new AccountWatch(
                    reactor,
                    self,
                    links,
                    entry,
                    clusterSettings.mayStartEmpty(),
                    check,
                    this::mayBind,
                    time,
                    this::report);
            if (wasAddedMeanwhile(entry.place())) {
                account.open();
            }
            accounts.add(account);
        }
    }

    private boolean wasAddedMeanwhile(int place) {
        return ticked && GatewayAccounts.of(reactor.view().newest()).at(place) != null;
    }

    /** Of two names for one account, the one in use gets it, or else the earlier. So the other waits to hear that one's profile. */
    private boolean mayBind(GatewayEntry entry) {
        String account = requireNonNull(accounts.get(entry.place()).statedAccount());
        return accounts.stream()
                .filter(other -> CLAIMS.compare(other.entry(), entry) < 0)
                .allMatch(other -> other.statedAccount() == null
                        ? other.wasTried()
                        : !account.equals(other.statedAccount()) || other.isOtherAccount());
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
                if (place < accounts.size() ? accounts.get(place).isOpen() : wasAddedMeanwhile(place)) {
                    endpoint.send(request, timeoutMs, then);
                } else {
                    caller.loop().execute(() -> then.accept(Response.NOT_SENT));
                }
            }

            @Override
            public void keyRefused() {
                if (place < accounts.size()) {
                    accounts.get(place).suspect();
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
        long agreedMs = GatewaySettings.agreedKeyTtlMs(clusterSettings.keyTtlMs(), placement.settings());
        if (!ticked && agreedMs < clusterSettings.keyTtlMs()) {
            LOG.warn(
                    "another node was given a shorter --gateway-key-ttl, so this one uses {} s too, until all have restarted with more",
                    agreedMs / 1000);
        }
        GatewayRoster roster = GatewayRoster.of(reactor.view().newest());
        roster.all().forEach(this::follow);
        roster.all().forEach(new UsedKeys(reactor, links)::note);
        roster.all().forEach(entry -> accounts.get(entry.place()).attend(entry));
        ticked = true;
        report();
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
        List<AccountWatch> inUse = new ArrayList<>();
        List<String> faults = new ArrayList<>();
        for (AccountWatch account : accounts) {
            GatewayEntry entry = account.entry();
            String fault = faultOf(account);
            gateways.get().at(entry.place()).health().setFault(fault);
            if (!fault.equals(logged.put(entry.place(), fault)) && !fault.isEmpty() && accounts.size() > 1) {
                LOG.warn("gateway {} can't be used: {}", entry.name(), fault);
            }
            if (!entry.isRetired()) {
                inUse.add(account);
                faults.add(fault);
            }
        }
        faults.removeIf(String::isEmpty);
        NodeHealth health = reactor.view().health();
        if ((!faults.isEmpty() && faults.size() == inUse.size())
                || inUse.stream().filter(AccountWatch::isOtherAccount).count() > 1) {
            health.fail(CHECK, faults.getFirst());
        } else if (inUse.stream().allMatch(AccountWatch::wasTried)) {
            health.pass(CHECK);
        }
    }

    private String faultOf(AccountWatch account) {
        GatewayEntry entry = account.entry();
        return links.keyOf(entry) == null
                ? "the key of gateway " + entry.name()
                        + " was saved under another TPAY_CLUSTER_SECRET; give it again with `tpay gateways set`"
                : account.fault();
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
