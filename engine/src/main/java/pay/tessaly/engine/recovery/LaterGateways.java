package pay.tessaly.engine.recovery;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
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
    /** A backup that has this setting asks. It is true once gateways may be added, and false until such a backup is taken. */
    private static final Setting<Boolean> EXPECTED =
            Setting.of("gateways-expected", "allowed"::equals, isAllowed -> isAllowed ? "allowed" : "awaits-backup");

    /** In a restored cluster, whether the question has been answered. It isn't set if nothing has raised it. */
    private static final Setting<Boolean> ANSWERED =
            Setting.of("restore-gateways", "answered"::equals, isAnswered -> isAnswered ? "answered" : "open");

    /** The places of the gateways that the lost cluster no longer used. */
    private static final Setting<List<Integer>> RETIRED_IN_BACKUP = Setting.<List<Integer>>of(
                    "restore-retired",
                    text -> Stream.of(text.split(",", -1)).map(Integer::valueOf).toList(),
                    places -> places.stream().map(String::valueOf).collect(Collectors.joining(",")))
            .withDefault(List.of());

    public static final Map<String, String> ONCE_BACKED_UP = EXPECTED.to(false);
    public static final Map<String, String> FROM_NOW_ON = EXPECTED.to(true);
    public static final Map<String, String> NAMED = ANSWERED.to(true);

    private LaterGateways() {}

    /** Whether a restore of these settings asks for the gateways. */
    public static boolean areExpected(Placement placement) {
        return EXPECTED.isSetIn(placement);
    }

    /** A restored cluster may always get back those that it has lost. */
    public static boolean mayBeAdded(Placement placement) {
        return EXPECTED.findIn(placement).orElse(false)
                || !LastBackup.TAKEN_AT_MS.isSetIn(placement)
                || PayoutGate.isAhead(placement);
    }

    /** The settings of a cluster that is restored from this one, and has lost its latest changes. */
    public static Map<String, String> afterRestoreOf(Placement old) {
        List<Integer> idle = GatewayRoster.of(old).all().stream()
                .filter(gateway -> mayBeClosed(gateway, old))
                .map(GatewayEntry::place)
                .toList();
        return Setting.together(
                areExpected(old) || areInDoubt(old) ? ANSWERED.to(false) : ANSWERED.removal(),
                RETIRED_IN_BACKUP.to(idle));
    }

    /** A closed account looks like an outage. So until a restore is finished, it passes over none that the lost cluster still used. */
    public static boolean mayBeClosed(GatewayEntry gateway, Placement placement) {
        return gateway.isRetired()
                && (RecoveryStage.of(placement) == RecoveryStage.LIVE
                        || RETIRED_IN_BACKUP.in(placement).contains(gateway.place()));
    }

    public static boolean areNamed(Placement placement) {
        return ANSWERED.findIn(placement).orElse(false);
    }

    /** While they are, no search proves that a payment wasn't made. */
    public static boolean areInDoubt(Placement placement) {
        return !ANSWERED.findIn(placement).orElse(true)
                && !RecoveryStage.of(placement).hasResumed();
    }

    /** For a request that names an unknown gateway. Returns whether that may be one which a restore has lost. */
    public static boolean suspect(Reactor reactor, Placement placement) {
        if (RecoveryStage.of(placement).hasResumed()) {
            return false;
        }
        if (ANSWERED.isSetIn(placement)) {
            return areInDoubt(placement);
        }
        var ask = new DirectoryCommand.Revise(
                reactor.loop().random().nextLong(),
                ANSWERED.name(),
                placement.settingsUnder(ANSWERED.name()),
                ANSWERED.to(false));
        reactor.router().write(Shard.DIRECTORY_ID, ask, _ -> {});
        return true;
    }
}
