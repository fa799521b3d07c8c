package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.LogPosition;

/** Tells the operator that the {@link RestartRule} has halted a replica, and what to do, once that can't pass by itself. */
final class Halt {
    private static final Logger LOG = LoggerFactory.getLogger(Halt.class);

    /** A replica whose log was damaged says so until it has heard that a peer has the rest, so a first halt may pass. */
    private static final int REPORTS_TO_CONFIRM = 6;

    /** A move's new host says so too, until it has the old host's log. */
    private static final long HAND_OVER_MS = 10_000;

    private static final List<String> NUMBERS = List.of("none", "one", "two", "three", "four", "five");

    private final Loop loop;
    private final LossConsent consent;
    private long reports;
    private long sinceMs;
    private boolean isTold;
    private LogPosition toldOf = LogPosition.EMPTY;
    private List<Integer> toldDamaged = List.of();

    Halt(Loop loop, LossConsent consent) {
        this.loop = loop;
        this.consent = consent;
    }

    void onReport(RestartRule rule, Shard shard, boolean hasArchive) {
        if (!rule.isHalted()) {
            reports = 0;
            isTold = false;
            return;
        }
        sinceMs = reports++ == 0 ? loop.nowMs() : sinceMs;
        List<Integer> damaged = rule.damaged();
        boolean isNews = !isTold || !toldOf.equals(rule.furthest()) || !toldDamaged.equals(damaged);
        if (reports >= REPORTS_TO_CONFIRM && shows(rule, shard) && isNews) {
            isTold = true;
            toldOf = rule.furthest();
            toldDamaged = damaged;
            if (hasArchive) {
                adviseRestore(rule, shard);
                return;
            }
            Consumer<String> tell =
                    rule.awaitsPause() ? name -> explainWait(shard, name) : name -> advise(shard, damaged, name);
            consent.offer(shard.id(), toldOf, loop.nowMs(), tell);
        }
    }

    boolean shows(RestartRule rule, Shard shard) {
        return rule.isHalted() && (shard.switchedMove() == null || loop.nowMs() - sinceMs >= HAND_OVER_MS);
    }

    /** No name is offered. Going on from what is left would fork the archived history, and a restore loses nothing. */
    private static void adviseRestore(RestartRule rule, Shard shard) {
        LOG.error(
                """
                shard {} is halted: {}. Start any node that is down, or put the newest data folders back. \
                Failing that, run `tpay restore --take-over` on the archive, which has all that was confirmed. \
                --accept-data-loss is refused while the archive is on""",
                shard.id(),
                rule.isBehindArchive()
                        ? "the archive has entries that no replica which answers has, so their data folders are old or were emptied"
                        : "most of its replicas have lost all or part of their data");
    }

    private static void explainWait(Shard shard, String name) {
        LOG.warn("""
                shard {} goes on as soon as intake is paused, which takes a working directory. \
                If this node is restarted before that, it needs --accept-data-loss={}""", shard.id(), name);
    }

    private static void advise(Shard shard, List<Integer> damaged, String name) {
        Shard.Move move = shard.switchedMove();
        LOG.error(
                """
                shard {} is halted: {} of its replicas, those on {}, have lost all or part of their data, so the rest may lack acknowledged writes. \
                {}Put one of the lost data folders back. Failing that, restart this node with --accept-data-loss={} \
                to go on from what is left with intake paused. Then reconcile, and resume""",
                shard.id(),
                NUMBERS.get(damaged.size()),
                String.join(" and ", damaged.stream().map(shard::node).toList()),
                move == null ? "" : "If " + move.from() + " is down, start it first: a replica was moving from it. ",
                name);
    }
}
