package pay.tessaly.cluster.archive.control;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

/**
 * How the archive is doing, by the nodes' own reports.
 *
 * @param shownStage for a new archive that is about to begin, its first
 * @param lagMs how long the oldest entry has waited for the store, or the store has been silent, or how old the last cut is
 * @param historyLeft the bytes of old history that are still to be uploaded
 * @param evicted the bytes of history that the leaders have evicted
 * @param shardsLeft the shards that this stage waits for
 * @param nodesLeft the members that didn't answer, or don't follow this setting yet
 * @param problems by node
 */
public record ArchiveStatus(
        ArchiveSetting setting,
        ArchiveSetting.Stage shownStage,
        long lagMs,
        long historyLeft,
        long evicted,
        List<Integer> shardsLeft,
        List<String> nodesLeft,
        Map<String, String> problems) {

    static ArchiveStatus of(Placement placement, ArchiveSetting setting, NodeReports reports) {
        List<NodeReports.Report> current = reports.all().stream()
                .filter(report -> report.setting().equals(setting.value()))
                .toList();
        List<Uplink.Progress> shards =
                current.stream().flatMap(report -> report.shards().stream()).toList();
        Predicate<Uplink.Progress> isThere = shard -> setting.stage() == ArchiveSetting.Stage.OPENING
                || (setting.stage().waits() ? shard.isSettled() : shard.hasBase());
        Set<Integer> there =
                shards.stream().filter(isThere).map(Uplink.Progress::shard).collect(Collectors.toSet());
        Set<String> following = current.stream().map(NodeReports.Report::node).collect(Collectors.toSet());
        Map<String, String> problems = new TreeMap<>();
        current.stream()
                .filter(report -> !report.problem().isEmpty())
                .forEach(report -> problems.put(report.node(), report.problem()));
        return new ArchiveStatus(
                setting,
                isStillOpening(setting, reports)
                        ? ArchiveSetting.Stage.OPENING
                        : Objects.requireNonNullElse(ArchiveMove.upcoming(placement), setting)
                                .stage(),
                current.stream().mapToLong(NodeReports.Report::lagMs).reduce(0, Math::max),
                shards.stream()
                        .filter(shard -> !shard.hasBase())
                        .mapToLong(Uplink.Progress::historyLeft)
                        .sum(),
                shards.stream().mapToLong(Uplink.Progress::evicted).sum(),
                placement.workingShards().stream()
                        .map(Shard::id)
                        .filter(shard -> !there.contains(shard))
                        .toList(),
                placement.members().stream()
                        .map(Member::name)
                        .filter(name -> !following.contains(name))
                        .toList(),
                problems);
    }

    /**
     * A sale that reaches a gate before it opens proves nothing to a store that is down, and gets no answer until another sale does.
     * So the operator hears of the switch only once every gate has opened. Each node lists all of its own. A shard with no leader has
     * none, and its next leader starts open.
     */
    private static boolean isStillOpening(ArchiveSetting setting, NodeReports reports) {
        return setting.stage() == ArchiveSetting.Stage.OPEN
                && !reports.all().stream()
                        .allMatch(report -> report.setting().equals(setting.value())
                                && report.shards().stream().allMatch(Uplink.Progress::isSettled));
    }

    /** Whether the next stage may start. The gates shut only on a store that payments could wait for. */
    boolean isAllWell() {
        if (setting.stage() == ArchiveSetting.Stage.OPENING) {
            // What took the store may have taken a member too, and one that leads nothing uploads nothing.
            return nodesLeft.isEmpty() || shardsLeft.isEmpty();
        }
        boolean keepsUp = problems.isEmpty() && lagMs < Uplink.BEHIND_MS;
        return shardsLeft.isEmpty()
                && nodesLeft.isEmpty()
                && (keepsUp || setting.stage().waits());
    }
}
