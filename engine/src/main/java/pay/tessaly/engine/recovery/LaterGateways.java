package pay.tessaly.engine.recovery;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.metrics.LastBackup;

/**
 * Keeps a restore from overlooking a gateway that was added after its backup, and making that gateway's payments again.
 * Neither the backup nor another gateway has a trace of it, so an operator must name the gateways.
 *
 * <p>A cluster that never adds one need not take that step until the {@link PayoutGate}. So its first one is added only once its latest backup
 * says to ask. If an older backup is restored, a resent request that names the gateway raises the question.
 */
public final class LaterGateways {
    /** A backup that has this setting asks. */
    private static final String EXPECTED = "gateways-expected";

    private static final String AWAITS_BACKUP = "awaits-backup";
    private static final String ALLOWED = "allowed";

    /** The state of the question, in a restored cluster. */
    private static final String QUESTION = "restore-gateways";

    private static final String OPEN = "open";

    private static final String RETIRED_IN_BACKUP = "restore-retired";

    public static final Map<String, String> ONCE_BACKED_UP = Map.of(EXPECTED, AWAITS_BACKUP);
    public static final Map<String, String> FROM_NOW_ON = Map.of(EXPECTED, ALLOWED);
    public static final Map<String, String> NAMED = Map.of(QUESTION, "answered");

    private LaterGateways() {}

    /** Whether a restore of these settings asks for the gateways. */
    public static boolean areExpected(Placement placement) {
        return placement.settings().containsKey(EXPECTED);
    }

    /** A restored cluster may always get back those that it has lost. */
    public static boolean mayBeAdded(Placement placement) {
        return ALLOWED.equals(placement.settings().get(EXPECTED))
                || !placement.settings().containsKey(LastBackup.SETTING)
                || PayoutGate.isAhead(placement);
    }

    /** The settings of a cluster that is restored from this one, and has lost its latest changes. */
    public static Map<String, String> afterRestoreOf(Placement old) {
        String idle = GatewayRoster.of(old).all().stream()
                .filter(gateway -> mayBeClosed(gateway, old))
                .map(gateway -> Integer.toString(gateway.place()))
                .collect(Collectors.joining(","));
        return Map.of(QUESTION, areExpected(old) || areInDoubt(old) ? OPEN : "", RETIRED_IN_BACKUP, idle);
    }

    /** A closed account looks like an outage. So until a restore is finished, it passes over none that the lost cluster still used. */
    public static boolean mayBeClosed(GatewayEntry gateway, Placement placement) {
        return gateway.isRetired()
                && (RecoveryStage.of(placement) == RecoveryStage.LIVE
                        || List.of(placement
                                        .settings()
                                        .getOrDefault(RETIRED_IN_BACKUP, "")
                                        .split(",", -1))
                                .contains(Integer.toString(gateway.place())));
    }

    public static boolean areNamed(Placement placement) {
        return placement.settings().entrySet().containsAll(NAMED.entrySet());
    }

    /** While they are, no search proves that a payment wasn't made. */
    public static boolean areInDoubt(Placement placement) {
        return OPEN.equals(placement.settings().get(QUESTION))
                && !RecoveryStage.of(placement).hasResumed();
    }

    /** For a request that names an unknown gateway. Returns whether that may be one which a restore has lost. */
    public static boolean suspect(Reactor reactor, Placement placement) {
        if (RecoveryStage.of(placement).hasResumed()) {
            return false;
        }
        if (!placement.settings().getOrDefault(QUESTION, "").isEmpty()) {
            return areInDoubt(placement);
        }
        var ask = new DirectoryCommand.Revise(
                reactor.loop().random().nextLong(),
                QUESTION,
                placement.settingsUnder(QUESTION),
                Map.of(QUESTION, OPEN));
        reactor.router().write(Shard.DIRECTORY_ID, ask, _ -> {});
        return true;
    }
}
