package pay.tessaly.engine.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;

/**
 * The account that each gateway is bound to, and what it has promised, as the cluster's settings have them. A key that is replayed at
 * another account moves money again, so a binding is for good. An account that had two names would have its feed booked twice.
 */
public final class GatewayAccounts {
    /** The settings of all bindings start so, and are compared as a whole when one is added. */
    static final String PREFIX = "gateway-account/";

    private static final Function<Placement, GatewayAccounts> READER = GatewayAccounts::read;

    private final List<GatewayEntry> gateways;

    private final Map<Integer, StatedProfile> bound = new HashMap<>();
    private final Map<Integer, Long> unprovedUntilMs = new HashMap<>();

    public GatewayAccounts(Map<String, String> settings) {
        gateways = GatewayRoster.in(settings).all();

        for (GatewayEntry entry : gateways) {
            accountSetting(entry.place())
                    .findIn(settings)
                    .flatMap(account -> termsSetting(entry.place(), account).findIn(settings))
                    .ifPresent(stated -> bound.put(entry.place(), stated));
            unprovedSetting(entry.place()).findIn(settings).ifPresent(atMs -> unprovedUntilMs.put(entry.place(), atMs));
        }
    }

    public static GatewayAccounts of(Placement placement) {
        return placement.derive(READER);
    }

    private static GatewayAccounts read(Placement placement) {
        return new GatewayAccounts(placement.settings());
    }

    /** The settings that bind a gateway. */
    public static Map<String, String> binding(int place, StatedProfile stated) {
        return Setting.together(
                accountSetting(place).to(stated.account()),
                termsSetting(place, stated.account()).to(stated));
    }

    /** Goes with a binding at this time of day, if the calls of an earlier release may have gone to another account. */
    public static Map<String, String> unproved(int place, long wallMs) {
        return unprovedSetting(place).to(wallMs + 2 * ClusterClock.TOLERANCE_MS);
    }

    private static Setting<Long> unprovedSetting(int place) {
        return Setting.number("gateway-" + place + "-unproved-until");
    }

    /** Whether a call that was opened at this time of day may have been sent to another account than the one that is bound. */
    boolean mayHaveGoneElsewhere(int place, long sinceMs) {
        return sinceMs < unprovedUntilMs.getOrDefault(place, Long.MIN_VALUE);
    }

    private static Setting<String> accountSetting(int place) {
        return Setting.text(PREFIX + place);
    }

    /** No gateway's name is a prefix of another's, so each is revised by itself. */
    static Setting<StatedProfile> termsSetting(int place, String account) {
        return Setting.of(
                "gateway-" + place + "-terms", text -> StatedProfile.stored(account, text), StatedProfile::terms);
    }

    /** The weakest that any node has read. Null until the gateway is bound. */
    public @Nullable StatedProfile at(int place) {
        return bound.get(place);
    }

    /** False for one that isn't bound. */
    public boolean allowsOneCaptureOnly(int place) {
        StatedProfile stated = bound.get(place);
        return stated != null && stated.promises().oneCapture();
    }

    public @Nullable String accountAt(int place) {
        StatedProfile stated = bound.get(place);
        return stated == null ? null : stated.account();
    }

    /** The gateway, other than this one, that is bound to the account. */
    public Optional<GatewayEntry> otherNameOf(String account, int place) {
        return gateways.stream()
                .filter(other -> other.place() != place && account.equals(accountAt(other.place())))
                .findFirst();
    }

    /** Those whose account is still open, and isn't bound yet. */
    public List<GatewayEntry> unbound() {
        return gateways.stream()
                .filter(entry -> entry.state() != GatewayEntry.State.CLOSED && !bound.containsKey(entry.place()))
                .toList();
    }

    /** The lower of the rate that the gateway states and the one that an operator has declared, or 0 for neither. */
    public int rateOf(GatewayEntry entry) {
        StatedProfile stated = bound.get(entry.place());
        return StatedProfile.lowerRate(entry.rates().all(), stated == null ? 0 : stated.rate());
    }
}
