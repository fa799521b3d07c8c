package pay.tessaly.backoffice.verify;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Extent;
import pay.tessaly.cluster.replica.RemoteReplica;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Records;
import pay.tessaly.cluster.store.Snapshot;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.engine.query.Head;
import pay.tessaly.money.journal.JournalCheck;
import pay.tessaly.money.pending.FundsCheck;

/**
 * Checks one shard's replicas in turn, each against a snapshot of itself. Under load the snapshots are of different
 * moments, so each replica's head is noted at every snapshot's number of entries, and those are compared.
 *
 * <p>A replica that has left records out would pass that for one that lags. So each must also apply the log as far as the
 * snapshot with the longest history, and must then have that whole history. Snapshots of one log entry must be equal.
 */
final class Verification {
    /** Records or accounts in a step: a few milliseconds of the background thread, which followers apply on too. */
    private static final int STEP_ITEMS = 2000;

    /** The pause after a step grows with the time that the shard's commits take, so payments on a busy node keep the CPU. */
    private static final long BUSY_PAUSE_MS = 20;

    private static final long WAIT_MS = 20;

    /** The recomputed accounts take one part in this many of the heap, and so do the pending legs. */
    private static final int HEAP_SHARE = 10;

    /**
     * A replica that doesn't answer while it is being moved is asked again, at whichever node it is then assigned to.
     */
    private static final long MOVE_PAUSE_MS = 500;

    private static final int MAX_MOVE_PAUSES = 120;

    /** How long a replica may take to apply the entry at which all are compared. */
    private static final long MAX_LAG_MS = 60_000;

    // It asks again after a fault of the store, tells its callers if that goes on, and at last gives up its turn.
    private static final long STORE_PAUSE_MS = 1000;
    private static final long UNTOLD_STORE_WAIT_MS = 10_000;
    private static final long MAX_STORE_WAIT_MS = 600_000;

    private record AssignedReplica(int replicaId, Shard.ReplicaAssignment assignment) {
        String name() {
            return "the replica on " + assignment.node();
        }
    }

    private record Subject(RemoteReplica replica, AssignedReplica assigned, Snapshot snapshot) {
        long index() {
            return snapshot.applied().index();
        }

        long end() {
            return snapshot.historyEnd();
        }
    }

    private enum Next {
        COMPARE,
        PASS,
        REPORT
    }

    /** Its steps run on the background thread, one at a time. */
    private record Checks(JournalCheck journal, FundsCheck funds, HistoryDigest digest, long end) {
        boolean wants(long position) {
            return position < end || !digest.isWhole();
        }

        /** Returns whether there may be more among these records. */
        boolean readSome(Records records) {
            for (int left = STEP_ITEMS; left > 0; left--) {
                ShardHistory.Item item = wants(records.position()) ? records.next() : null;
                if (item == null) {
                    return false;
                }
                digest.add(item);
                if (item.position() < end) {
                    funds.add(item);
                    journal.add(item);
                }
            }
            return true;
        }

        Next compareSome() {
            if (!journal.compareState(STEP_ITEMS)) {
                return Next.COMPARE;
            }
            boolean fundsNeedPass = funds.startNextPass();
            return journal.startNextPass() || fundsNeedPass ? Next.PASS : Next.REPORT;
        }
    }

    private record Witness(String name, String hash) {}

    private final Reactor reactor;
    private final Leader leader;
    private final Sideline sideline;
    private final Shard shard;
    private final Head earlier;
    private final Semaphore turn;
    private final ArrayDeque<Subject> unchecked = new ArrayDeque<>();
    private final Set<Long> headsWanted = new HashSet<>();
    private final Map<Long, Witness> heads = new HashMap<>();
    private final List<String> faults = new ArrayList<>();
    private Head head = Head.NONE;

    /** Of the first snapshot with the longest history. Every replica is compared at its entry. */
    private Extent furthest = new Extent(0, Records.START);

    private @Nullable Witness furthestHistory;
    private long entriesRead;
    private int replicasChecked;
    private int accounts;
    private int movePauses;
    private @Nullable Answer storeFault;
    private long storeFaultSinceMs;
    private boolean hasTurn;
    private boolean over;

    Verification(Reactor reactor, Leader leader, int shard, Head earlier, Semaphore turn) {
        this.leader = leader;
        sideline = Sideline.of(reactor, leader, () -> {});
        this.turn = turn;
        this.reactor = reactor;
        this.shard = reactor.view().placement().shard(shard);
        this.earlier = earlier;
        if (!earlier.equals(Head.NONE)) {
            headsWanted.add(earlier.entries());
            heads.put(earlier.entries(), new Witness("the earlier head", earlier.hash()));
        }
    }

    void start() {
        if (over) {
            return;
        }
        hasTurn = turn.tryAcquire();
        if (hasTurn) {
            takeSnapshot(0);
        } else {
            reactor.loop().schedule(WAIT_MS, this::start);
        }
    }

    private void takeSnapshot(int replicaId) {
        if (replicaId == shard.replicas()) {
            furthest = unchecked.stream()
                    .map(each -> new Extent(each.index(), each.end()))
                    .max(Comparator.comparingLong(Extent::end).thenComparingLong(each -> -each.index()))
                    .orElse(furthest);
            List<Subject> all = List.copyOf(unchecked);
            sideline.compute(() -> compareImages(all), found -> {
                faults.addAll(found);
                later(this::checkNext);
            });
        } else {
            takeSnapshot(replicaId, () -> takeSnapshot(replicaId + 1));
        }
    }

    private static List<String> compareImages(List<Subject> subjects) {
        Map<Long, Subject> byIndex = new HashMap<>();
        List<String> found = new ArrayList<>();
        for (Subject subject : subjects) {
            Subject first = byIndex.computeIfAbsent(subject.index(), _ -> subject);
            if (!Arrays.equals(first.snapshot.image(), subject.snapshot.image())) {
                found.add(subject.assigned.name() + " has another state than " + first.assigned.name()
                        + " at log entry " + subject.index());
            }
        }
        return found;
    }

    private void takeSnapshot(int replicaId, Runnable then) {
        Placement placement = reactor.view().newest();
        AssignedReplica assigned = new AssignedReplica(
                replicaId, placement.shard(shard.id()).assignments().get(replicaId));
        RemoteReplica replica =
                new RemoteReplica(reactor.router(), shard.id(), placement.address(shard.id(), replicaId));
        replica.snapshot(reactor.bulkhead().around(snapshot -> {
            if (snapshot == null) {
                onSilence(assigned, "doesn't answer", then);
            } else {
                unchecked.add(new Subject(replica, assigned, snapshot));
                headsWanted.add(JournalCheck.entriesIn(snapshot.image()));
                later(then);
            }
        }));
    }

    private void onSilence(AssignedReplica assigned, String fault, Runnable then) {
        Shard now = reactor.view().newest().shard(shard.id());
        Shard.Move move = now.move();
        boolean moves = !now.assignments().get(assigned.replicaId).equals(assigned.assignment)
                || (move != null
                        && move.replicaId() == assigned.replicaId
                        && move.to().equals(now.node(assigned.replicaId)));
        if (moves && movePauses++ < MAX_MOVE_PAUSES) {
            reactor.loop().schedule(MOVE_PAUSE_MS, () -> later(() -> takeSnapshot(assigned.replicaId, then)));
        } else {
            faults.add(assigned.name() + ' ' + fault);
            later(then);
        }
    }

    private void checkNext() {
        Subject subject = unchecked.poll();
        if (subject != null) {
            awaitFurthest(subject, subject.index(), reactor.loop().nowMs());
            return;
        }
        if (head.entries() < earlier.entries()) {
            faults.add("the earlier head covers " + earlier.entries() + " entries, but no replica has so many");
        }
        stop();
    }

    private void awaitFurthest(Subject subject, long applied, long sinceMs) {
        if (applied >= furthest.index()) {
            long maxBytes = Runtime.getRuntime().maxMemory() / HEAP_SHARE;
            JournalCheck journal = new JournalCheck(subject.snapshot.image(), headsWanted, maxBytes);
            FundsCheck funds = new FundsCheck(journal.scan(), maxBytes);
            fetch(subject, new Checks(journal, funds, new HistoryDigest(furthest.end()), subject.end()), Records.START);
            return;
        }
        subject.replica.appliedIndex(reactor.bulkhead().around(now -> {
            if (now == null) {
                onSilence(subject.assigned, "stopped answering", this::checkNext);
            } else if (reactor.loop().nowMs() - sinceMs > MAX_LAG_MS) {
                onSilence(subject.assigned, "doesn't reach log entry " + furthest.index(), this::checkNext);
            } else {
                reactor.loop().schedule(WAIT_MS, () -> later(() -> awaitFurthest(subject, now, sinceMs)));
            }
        }));
    }

    private void fetch(Subject subject, Checks checks, long from) {
        if (!checks.wants(from)) {
            compare(subject, checks);
            return;
        }
        subject.replica.history(
                from,
                reactor.bulkhead().around(bytes -> {
                    storeFault = null;
                    if (bytes != null && bytes.length == 0 && from >= subject.end()) {
                        onSilence(
                                subject.assigned,
                                "lacks the records from byte " + from + asOfFurthest(),
                                this::checkNext);
                    } else if (bytes == null || bytes.length == 0) {
                        onSilence(subject.assigned, "stopped answering at byte " + from, this::checkNext);
                    } else {
                        later(() -> read(subject, checks, new Records(bytes, from)));
                    }
                }),
                refusal -> awaitStore(refusal, () -> fetch(subject, checks, from)));
    }

    /** An outage of the store says nothing of the books, so it gives no verdict. */
    private void awaitStore(Answer refusal, Runnable again) {
        long nowMs = reactor.loop().nowMs();
        storeFaultSinceMs = storeFault == null ? nowMs : storeFaultSinceMs;
        storeFault = refusal;
        if (nowMs - storeFaultSinceMs < MAX_STORE_WAIT_MS) {
            reactor.loop().schedule(STORE_PAUSE_MS, () -> later(again));
        } else {
            stop();
        }
    }

    /** The answer in place of the findings, while the store keeps it waiting or once it has given up for that. */
    @Nullable
    Answer refusal() {
        return reactor.loop().nowMs() - storeFaultSinceMs >= UNTOLD_STORE_WAIT_MS ? storeFault : null;
    }

    private void read(Subject subject, Checks checks, Records records) {
        long before = checks.journal.entries();
        sideline.compute(() -> checks.readSome(records), hasMore -> {
            entriesRead += checks.journal.entries() - before;
            later(hasMore ? () -> read(subject, checks, records) : () -> fetch(subject, checks, records.position()));
        });
    }

    private void compare(Subject subject, Checks checks) {
        sideline.compute(
                checks::compareSome,
                next -> later(() -> {
                    switch (next) {
                        case COMPARE -> compare(subject, checks);
                        case PASS -> fetch(subject, checks, Records.START);
                        case REPORT -> report(subject, checks);
                    }
                }));
    }

    private void report(Subject subject, Checks checks) {
        JournalCheck check = checks.journal;
        Stream.concat(check.faults().stream(), checks.funds.faults().stream())
                .forEach(fault -> faults.add(subject.assigned.name() + ": " + fault));
        check.heads().forEach((entries, hash) -> {
            Witness first = heads.computeIfAbsent(entries, _ -> new Witness(subject.assigned.name(), hash));
            if (!first.hash.equals(hash)) {
                faults.add(subject.assigned.name() + " differs from " + first.name + " in the first " + entries
                        + " entries");
            }
            if (entries >= head.entries()) {
                head = new Head(entries, hash);
            }
        });
        Witness own = new Witness(subject.assigned.name(), Long.toHexString(checks.digest.value()));
        furthestHistory = requireNonNullElse(furthestHistory, own);
        if (!furthestHistory.hash.equals(own.hash)) {
            faults.add(own.name + " has other records than " + furthestHistory.name + asOfFurthest());
        }
        accounts = Math.max(accounts, check.accounts());
        replicasChecked++;
        later(this::checkNext);
    }

    private String asOfFurthest() {
        return " at log entry " + furthest.index();
    }

    private void later(Runnable step) {
        if (!over) {
            reactor.loop().schedule(Math.clamp(leader.backlogMs() / 2, 0, BUSY_PAUSE_MS), step);
        }
    }

    Findings findings() {
        return new Findings(over, entriesRead, replicasChecked, accounts, head, faults);
    }

    boolean isOver() {
        return over;
    }

    void stop() {
        over = true;
        unchecked.clear();
        if (hasTurn) {
            hasTurn = false;
            turn.release();
        }
    }
}
