package pay.tessaly.cluster.replica;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.RestartVerdict.Cause;
import pay.tessaly.cluster.store.LogPosition;

/** Tells the operator that the {@link RestartRule} has halted a replica, and what to do, once that can't pass by itself. */
final class Halt {
    private static final Logger LOG = LoggerFactory.getLogger(Halt.class);

    /**
     * A replica whose log was cut short reports itself as damaged until it hears that a peer has the rest. So a halt
     * may end by itself, and is logged only after this many reports.
     */
    private static final int REPORTS_TO_CONFIRM = 6;

    /**
     * A move's new host reports itself as damaged until it has the old host's log, so during a move a halt shows only
     * after this long.
     */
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

    void onReport(RestartGuard guard, Shard shard, boolean hasArchive) {
        RestartVerdict.Halt halt = guard.halt();
        if (halt == null) {
            reports = 0;
            isTold = false;
            return;
        }
        sinceMs = reports++ == 0 ? loop.nowMs() : sinceMs;
        List<Integer> damaged = halt.replicas();
        boolean isNews = !isTold || !toldOf.equals(guard.furthest()) || !toldDamaged.equals(damaged);
        if (reports >= REPORTS_TO_CONFIRM && shows(guard, shard) && isNews) {
            isTold = true;
            toldOf = guard.furthest();
            toldDamaged = damaged;
            if (hasArchive && halt.cause() != Cause.COPIED_FOLDERS) {
                adviseRestore(halt, shard);
                return;
            }
            consent.offer(shard.id(), toldOf, loop.nowMs(), name -> tell(halt, shard, name));
        }
    }

    boolean shows(RestartGuard guard, Shard shard) {
        return guard.isHalted() && (shard.switchedMove() == null || loop.nowMs() - sinceMs >= HAND_OVER_MS);
    }

    /**
     * It doesn't offer {@code --accept-data-loss}. Going on from what is left would fork the archived history, and a
     * restore loses nothing.
     */
    private static void adviseRestore(RestartVerdict.Halt halt, Shard shard) {
        LOG.error(
                """
                shard {} is halted: {}. Start any node that is down, or put the newest data folders back. \
                Failing that, run `tpay restore --take-over` on the archive, which has all that was confirmed. \
                --accept-data-loss is refused while the archive is on""",
                shard.id(),
                halt.cause() == Cause.BEHIND_ARCHIVE
                        ? "the archive has entries that no replica which answers has, so their data folders are old or were emptied"
                        : "most of its replicas have lost all or part of their data");
    }

    private static void tell(RestartVerdict.Halt halt, Shard shard, String name) {
        if (halt.awaitsPause()) {
            explainWait(shard, name);
        } else if (halt.cause() == Cause.COPIED_FOLDERS) {
            adviseOnCopies(shard, halt.replicas(), name);
        } else {
            advise(shard, halt.replicas(), name);
        }
    }

    private static void adviseOnCopies(Shard shard, List<Integer> doubted, String name) {
        LOG.error(
                """
                shard {} is halted: the data folders of {} are copies, old, emptied or given up, so the shard may lack acknowledged writes. \
                Start those nodes on their original folders, which loses nothing. Failing that, restart this node with --accept-data-loss={} \
                to go on from the copies with intake paused. That loses whatever was written after they were made. Then reconcile, and resume""",
                shard.id(),
                String.join(" and ", doubted.stream().map(shard::node).toList()),
                name);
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
