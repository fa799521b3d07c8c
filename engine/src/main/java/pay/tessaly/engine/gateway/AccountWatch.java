package pay.tessaly.engine.gateway;

import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * One node's reading of one gateway's profile. It binds the gateway to the account that it states first, and from then on lets calls
 * out only while the gateway states that account, with no promise weaker than the cluster goes by.
 */
final class AccountWatch {
    private static final long REREAD_MS = 10_000;
    private static final long READ_TIMEOUT_MS = 30_000;

    /** One failure may be a lost packet, and would let a node with a wrong key become ready. */
    private static final int FAILURES_FOR_OUTAGE = 2;

    /** So are this many seconds of silence, however long a read may take. */
    private static final int SECONDS_FOR_OUTAGE = 8;

    /** A proxy's stray 404 mustn't stop the payments of a gateway that has served its profile. */
    private static final int MISSES_FOR_NO_PROFILE = 3;

    private final Reactor reactor;
    private final String self;
    private final GatewayLinks links;
    private final HttpGateway.Endpoint endpoint;
    private final boolean mayStartEmpty;
    private final BindingCheck check;
    private final Predicate<GatewayEntry> mayBind;
    private final GatewayTime time;
    private final Runnable changed;

    private volatile boolean isOpen;
    private volatile boolean isSuspect;
    private GatewayEntry entry;
    private @Nullable StatedProfile stated;
    private @Nullable SharedTerm<StatedProfile> terms;
    private String fault = "";
    private boolean isOtherAccount;
    private boolean isComparing;
    private long readAtMs;
    private int reads;
    private int secondsWaited;
    private int latestHeard;
    private int failures;
    private int misses;

    /**
     * @param mayStartEmpty see {@link GatewaySettings}
     * @param mayBind false while another name has the better claim to the account
     * @param changed runs when an answer may have changed {@link #fault} or {@link #wasTried}
     */
    AccountWatch(
            Reactor reactor,
            String self,
            GatewayLinks links,
            GatewayEntry entry,
            boolean mayStartEmpty,
            BindingCheck check,
            Predicate<GatewayEntry> mayBind,
            GatewayTime time,
            Runnable changed) {
        this.time = time;
        this.reactor = reactor;
        this.self = self;
        this.links = links;
        this.entry = entry;
        this.mayStartEmpty = mayStartEmpty;
        this.check = check;
        this.mayBind = mayBind;
        this.changed = changed;
        endpoint = links.to(entry.place(), reactor);
    }

    GatewayEntry entry() {
        return entry;
    }

    /** Whether calls may go out. Any thread may ask. */
    boolean isOpen() {
        return isOpen;
    }

    /** For a gateway that was added while the node ran. The request that added it has read its profile. */
    void open() {
        isOpen = true;
    }

    /** A call got a 401 or a 421. Any thread may say so. */
    void suspect() {
        isSuspect = true;
    }

    /** What is wrong with the gateway, or with this node's address or key for it, or empty. An outage is no fault. */
    String fault() {
        return fault;
    }

    boolean isOtherAccount() {
        return isOtherAccount;
    }

    /** Null until it has stated one. */
    @Nullable
    String statedAccount() {
        return stated == null ? null : stated.account();
    }

    boolean wasTried() {
        return isOpen || !fault.isEmpty() || failures >= FAILURES_FOR_OUTAGE || secondsWaited >= SECONDS_FOR_OUTAGE;
    }

    /** Called every second. Reads may overlap, so that a lost one doesn't hold every payment up. */
    void attend(GatewayEntry latest) {
        if (!latest.isReachedLike(entry)) {
            stated = null;
            fault = "";
            isOtherAccount = false;
            isSuspect = true;
            latestHeard = reads + 1;
        }
        entry = latest;
        judge();
        if (!isOpen || isSuspect || !fault.isEmpty() || reactor.loop().nowMs() - readAtMs >= REREAD_MS) {
            int read = ++reads;
            endpoint.send(StatedProfile.request(links.flags().key()), READ_TIMEOUT_MS, answer -> {
                time.follow(answer);
                hear(read, ProfileReading.of(answer));
            });
        }
        secondsWaited = Math.min(secondsWaited + 1, SECONDS_FOR_OUTAGE);
    }

    private void hear(int read, ProfileReading reading) {
        if (reading == ProfileReading.None.OUTAGE) {
            failures++;
        } else if (read >= latestHeard) {
            latestHeard = read;
            take(reading);
        }
        changed.run();
    }

    private void take(ProfileReading reading) {
        switch (reading) {
            case ProfileReading.Served(StatedProfile profile) -> {
                if (!profile.equals(stated)) {
                    // A waiting node mustn't pass for ready before this account has been judged.
                    fault = "";
                    failures = 0;
                    secondsWaited = 0;
                }
                stated = profile;
                terms = null;
                misses = 0;
                isSuspect = false;
                readAtMs = reactor.loop().nowMs();
                judge();
            }
            case ProfileReading.Missing missing -> {
                if (++misses >= MISSES_FOR_NO_PROFILE || !isOpen) {
                    stated = null;
                    shut(missing.advice(), false);
                }
            }
            case ProfileReading.None _ -> {
                stated = null;
                fault = "the gateway at %s refuses %s"
                        .formatted(links.urlOf(entry), entry.sealedKey().isEmpty() ? "TPAY_GATEWAY_KEY" : "its key");
            }
        }
    }

    /** Compares the latest reading with the cluster's settings. */
    private void judge() {
        StatedProfile own = stated;
        if (own == null) {
            return;
        }
        Placement placement = reactor.view().newest();
        StatedProfile bound = GatewayAccounts.of(placement).at(entry.place());
        if (bound != null && bound.account().equals(own.account())) {
            fault = "";
            isOtherAccount = false;
            // At a start it waits until the cluster goes by a weaker promise. Later, calls under way gain nothing by
            // waiting.
            isOpen |= bound.and(own).equals(bound);
            share(own, placement);
        } else if (bound == null || mayStartEmpty) {
            isOpen = false;
            bind(own, placement);
        } else {
            shut(
                    "serves the account %s, and the cluster's is %s, so it could move money twice; check its address and key"
                            .formatted(own.account(), bound.account()),
                    true);
        }
    }

    /** A weaker promise holds at once. A stronger one waits until every node has read it, since adapters are replaced one by one. */
    private void share(StatedProfile own, Placement placement) {
        if (terms == null) {
            terms = new SharedTerm<>(
                    GatewayAccounts.termsSetting(entry.place(), own.account()), own, StatedProfile::and);
        }
        terms.offer(reactor, self, placement);
    }

    private void bind(StatedProfile own, Placement placement) {
        GatewayEntry twin = GatewayAccounts.of(placement)
                .otherNameOf(own.account(), entry.place())
                .orElse(null);
        if (twin != null) {
            shut("is the same account as gateway %s; drain, retire and close this name".formatted(twin.name()), false);
        } else if (mayBind.test(entry) && mayStartEmpty) {
            save(own, Map.of(), placement);
        } else if (mayBind.test(entry) && !isComparing) {
            isComparing = true;
            GatewayEntry compared = entry;
            check.compare(reactor, links, compared, own.account(), verdict -> {
                isComparing = false;
                if (own.equals(stated) && compared.isReachedLike(entry)) {
                    conclude(verdict, own, placement);
                }
            });
        }
    }

    private void conclude(BindingCheck.Verdict verdict, StatedProfile own, Placement placement) {
        switch (verdict.fit()) {
            case FITS -> save(own, Map.of(), placement);
            case UNPROVED ->
                save(own, GatewayAccounts.unproved(entry.place(), reactor.loop().wallMs()), placement);
            case DIFFERS -> shut(verdict.why(), true);
            case UNKNOWN -> failures++;
        }
        changed.run();
    }

    /** It takes effect only if no gateway was bound since this placement. */
    private void save(StatedProfile own, Map<String, String> notes, Placement read) {
        fault = "";
        Map<String, String> binding = Setting.together(GatewayAccounts.binding(entry.place(), own), notes);
        GatewayWatch.revise(reactor, read, GatewayAccounts.PREFIX, binding);
    }

    private void shut(String why, boolean isAnotherAccount) {
        isOpen = false;
        isOtherAccount = isAnotherAccount;
        fault = "the gateway at " + links.urlOf(entry) + ' ' + why;
    }
}
