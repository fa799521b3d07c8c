package pay.tessaly.cluster.archive.upload;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.ArchiveSetting.Stage;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.ShardFiles;
import pay.tessaly.cluster.store.ShardStore;

/**
 * The {@link Gate} of one term as leader, and the owner of its {@link Uploader}. It follows the cluster's setting, and is
 * shut from the moment that the setting says so until the store has all that was applied by then.
 *
 * <p>No payment waits for the directory, and it mustn't stop with the store. Only its answers to writes are held.
 */
public final class ArchiveGate implements Gate {
    private static final String BEHIND = "the archive's store is slow or down; `tpay cluster status` says more";
    private static final Answer READ_REFUSED = Answer.unavailable(BEHIND);
    private static final Answer WRITE_REFUSED = Answer.overloaded(BEHIND);
    private static final Answer WRITE_UNKNOWN = new Answer.Unknown();

    /** The lag is noted at each tick that has new entries. Beyond so many notes it may be overstated. */
    private static final int MAX_NOTES = 64;

    private static final long MAX_CUT_AGE_MS = 5000;

    private record Held(Caller caller, Answer answer, long sinceMs) {}

    private record Asked(Bookmark bookmark, Consumer<Answer> reply, long sinceMs) {}

    /** The entries up to this one were applied no earlier than that. */
    private record Note(long entry, long sinceMs) {}

    private final Archiver archiver;
    private final Reactor reactor;
    private final Loop loop;
    private final int shard;
    private final ShardStore store;
    private final Encodable machine;
    private final Executor guard;
    private final Waiters<Held> answers = new Waiters<>();
    private final Waiters<Runnable> tasks = new Waiters<>();
    private final Waiters<Asked> bookmarks = new Waiters<>();
    private final ArrayDeque<Runnable> awaitingRecord = new ArrayDeque<>();
    private final ArrayDeque<Note> unarchived = new ArrayDeque<>();
    private @Nullable Uplink uplink;
    private @Nullable Uploader uploader;
    private long applied;
    private long archived = Uploader.NOTHING;

    /** The last entry from before this stage. While it was open, nobody kept track of what rests on which. */
    private long shutAt;

    private Stage stage = Stage.OFF;
    private boolean isShut;
    private boolean standsBy;
    private int losses;
    private boolean holdsTransfers;
    private long unseenSinceMs = Long.MAX_VALUE;
    /** When this shard was last cut, as far as it has heard. */
    private long cutMs = Long.MIN_VALUE;

    private boolean hasCurrentSettings;
    private boolean ended;

    /** @param guard runs tasks that may find the history damaged */
    public ArchiveGate(
            Archiver archiver, Reactor reactor, int shard, ShardStore store, Encodable machine, Executor guard) {
        this.archiver = archiver;
        this.reactor = reactor;
        this.shard = shard;
        this.store = store;
        this.machine = machine;
        this.guard = guard;
        loop = reactor.loop();
        applied = store.log().applied().index();
        archiver.gates.add(shard);
        tick();
    }

    /** Takes each entry of the term, just before it is applied. */
    public void add(LogItem item) {
        applied = item.position().index();
        if (uploader != null) {
            uploader.add(item);
        }
    }

    /** Called about ten times a second. */
    public void tick() {
        hasCurrentSettings = reactor.view().settings().isValid(loop.nowMs());
        standsBy = isStandby();
        follow(archiver.uplink(loop));
        Uplink link = uplink;
        Uploader current = uploader;
        if (current != null) {
            current.tick();
            noteLag();
            count();
        }
        if (link != null) {
            long nowMs = loop.nowMs();
            answers.removeIf(held -> nowMs - held.sinceMs > Uplink.BEHIND_MS, held -> held.caller.giveUp());
            bookmarks.removeIf(
                    asked -> nowMs - asked.sinceMs > Uplink.BEHIND_MS, asked -> asked.reply.accept(READ_REFUSED));
            link.faults.put(shard, current == null ? "" : current.fault());
            link.spareFaults.put(shard, current == null ? "" : current.spareFault());
            link.progress.put(
                    shard,
                    new Uplink.Progress(
                            shard,
                            archived != Uploader.NOTHING,
                            isSettled(),
                            lagMs(),
                            current == null ? 0 : current.historyLeft(),
                            store.cold().evictedEnd() - ShardFiles.START));
        }
    }

    private boolean isSettled() {
        return stage == Stage.OPEN ? unseenSinceMs != Long.MAX_VALUE || !isLossUnseen() : isShut && hasPassed(NO_ENTRY);
    }

    private void follow(@Nullable Uplink now) {
        boolean isNewEpoch = now != uplink;
        int lossesNow = now == null ? 0 : now.losses();
        if (isNewEpoch || lossesNow != losses) {
            stopUploading();
            uplink = now;
            losses = lossesNow;
        }
        Stage next = now == null ? Stage.OFF : now.setting().stage();
        // A child that is new has no work, and a restore leaves it out.
        if (now != null
                && uploader == null
                && mayUploadAt(next)
                && !reactor.view().newest().splits().isNew(shard)) {
            Term term = new Term(reactor, shard, store, machine, this::ifLeading, () -> !ended, this::count);
            uploader = isDirectory() ? new PlacementUploader(now, term) : new ShardUploader(now, term);
        }
        holdsTransfers = next.isSwitchUnrecorded()
                || ArchiveMove.holdsTransfers(reactor.view().newest());
        unseenSinceMs = next == Stage.OPENING || next.isComplete() || isNewEpoch || !isLossUnseen()
                ? Long.MAX_VALUE
                : Math.min(unseenSinceMs, loop.wallMs());
        if (next != stage || isNewEpoch) {
            stage = next;
            isShut = next.waits() && !(isDirectory() && next.trails());
            shutAt = applied;
            release();
        }
        while (!holdsTransfers && !awaitingRecord.isEmpty()) {
            Runnable task = awaitingRecord.remove();
            ifLeading(() -> whenRecorded(task));
        }
    }

    /**
     * A node that is out of touch may have missed the end of a complete epoch, and its base would be ahead of the other shards there.
     * The directory's leader has the settings in its log.
     */
    private boolean mayUploadAt(Stage next) {
        return next != Stage.OPENING && (hasCurrentSettings || isDirectory() || !next.isComplete());
    }

    private void stopUploading() {
        if (uplink != null) {
            uplink.progress.remove(shard);
        }
        bookmarks.removeIf(_ -> true, asked -> asked.reply.accept(READ_REFUSED));
        uploader = null;
        archived = Uploader.NOTHING;
        unarchived.clear();
    }

    private void noteLag() {
        Note last = unarchived.peekLast();
        if (applied > (last == null ? archived : last.entry)) {
            unarchived.add(
                    new Note(applied, unarchived.size() < MAX_NOTES ? loop.nowMs() : unarchived.removeLast().sinceMs));
        }
    }

    private void count() {
        if (!ended && uplink != null && uploader != null && uploader.archived() > archived) {
            archived = uploader.archived();
            while (!unarchived.isEmpty() && unarchived.getFirst().entry <= archived) {
                unarchived.remove();
            }
            release();
            bookmarks.release(archived, this::answer);
        }
    }

    private void release() {
        if (hasPassed(NO_ENTRY)) {
            long upTo = isShut ? archived : Long.MAX_VALUE;
            answers.release(upTo, held -> held.caller.reply.accept(held.answer));
            tasks.release(upTo, this::ifLeading);
        }
    }

    private void ifLeading(Runnable task) {
        if (!ended) {
            guard.execute(task);
        }
    }

    private long lagMs() {
        return unarchived.isEmpty() ? 0 : loop.nowMs() - unarchived.getFirst().sinceMs;
    }

    private boolean isDirectory() {
        return shard == Shard.DIRECTORY_ID;
    }

    @Override
    public long applied() {
        return applied;
    }

    @Override
    public boolean hasPassed(long entry) {
        return !isShut || archived >= Math.max(entry, shutAt);
    }

    @Override
    public void whenArchived(long entry, Runnable task) {
        if (hasPassed(entry)) {
            task.run();
        } else if (!ended) {
            tasks.add(entry, task);
            hurry(entry);
        }
    }

    private void hurry(long entry) {
        if (uploader != null) {
            uploader.hurry(Math.max(entry, shutAt));
        }
    }

    @Override
    public void whenRecorded(Runnable task) {
        whenArchived(() -> {
            if (holdsTransfers) {
                awaitingRecord.add(task);
            } else {
                task.run();
            }
        });
    }

    @Override
    public boolean isLossUnseen() {
        return ArchiveMove.isSwitchUnseen(reactor.view().newest());
    }

    @Override
    public long unseenSinceMs() {
        return unseenSinceMs;
    }

    @Override
    public void noteSeen() {
        archiver.noteSwitchSeen();
    }

    @Override
    public void bookmark(long stint, long cutAgeMs, Consumer<Answer> reply) {
        cutMs = cutAgeMs == 0 ? cutMs : loop.nowMs() - cutAgeMs;
        Bookmark bookmark = bookmarkNow(stint);
        if (bookmark == null || ended) {
            reply.accept(READ_REFUSED);
        } else {
            bookmarks.add(applied, new Asked(bookmark, reply, loop.nowMs()));
            hurry(applied);
            bookmarks.release(archived, this::answer);
        }
    }

    private @Nullable Bookmark bookmarkNow(long stint) {
        return uploader instanceof ShardUploader shards ? shards.bookmark(stint, applied) : null;
    }

    /** The entry counts as archived also if it was dropped, and a later base has its effects. */
    private void answer(Asked asked) {
        Bookmark now = bookmarkNow(asked.bookmark.stint());
        asked.reply.accept(now != null && asked.bookmark.leadsTo(now) ? Answer.ok(asked.bookmark) : READ_REFUSED);
    }

    /** Payments go on while the store is slow or down, and for as long as the cuts need to catch up after that. */
    @Override
    public boolean isCutOverdue() {
        if (stage != Stage.TRAILING || uplink == null) {
            return false;
        }
        long sinceMs = Math.max(cutMs, uplink.cuts.cutMs());
        return loop.nowMs() - sinceMs > MAX_CUT_AGE_MS && !uplink.excusesCutOf(sinceMs, loop.nowMs());
    }

    @Override
    public boolean isStandby() {
        return StandbySetting.isOn(reactor.view().placement())
                || StandbySetting.isOn(reactor.view().newest());
    }

    @Override
    public boolean isBehind() {
        return isShut
                && !isDirectory()
                && (lagMs() > Uplink.BEHIND_MS || (uplink != null && uplink.isStuck(loop.nowMs())));
    }

    /** Whether this cluster is the live one: it waits for no promotion, and no restore can have taken it over. */
    public boolean holdsLease() {
        return isDirectory() || (!standsBy && !mayBeSealed());
    }

    private boolean mayBeSealed() {
        return isShut && !(uplink != null && uplink.holdsLease(loop.nowMs()));
    }

    /** The answer to a write that nobody could confirm just now, or null. It is what bounds all that waits here. */
    public @Nullable Answer refusal() {
        return isBehind() ? WRITE_REFUSED : null;
    }

    public Consumer<Answer> forWrite(Consumer<Answer> reply) {
        return new Caller(reply, true);
    }

    public Consumer<Answer> forRead(Consumer<Answer> reply) {
        return isDirectory() ? reply : new Caller(reply, false);
    }

    public void end() {
        ended = true;
        archiver.gates.remove(shard);
        if (uplink != null) {
            uplink.progress.remove(shard);
        }
        bookmarks.removeIf(_ -> true, asked -> asked.reply.accept(READ_REFUSED));
        answers.removeIf(_ -> true, held -> held.caller.giveUp());
    }

    private final class Caller implements Reply {
        final Consumer<Answer> reply;
        private final boolean writes;

        Caller(Consumer<Answer> reply, boolean writes) {
            this.reply = reply;
            this.writes = writes;
        }

        @Override
        public void accept(Answer answer) {
            accept(answer, applied);
        }

        /** Any other answer than {@code Ok} shows nothing, and promises nothing that a restore could undo. */
        @Override
        public void accept(Answer answer, long restsOnEntry) {
            if (!writes && answer instanceof Answer.Ok && mayBeSealed()) {
                giveUp();
            } else if (hasPassed(restsOnEntry) || !(answer instanceof Answer.Ok)) {
                reply.accept(answer);
            } else if (ended || (!writes && isBehind())) {
                giveUp();
            } else {
                answers.add(restsOnEntry, new Held(this, answer, loop.nowMs()));
                hurry(restsOnEntry);
            }
        }

        /** A write has committed, so its caller must never hear that it changed nothing. */
        void giveUp() {
            if (writes) {
                reply.accept(WRITE_UNKNOWN);
            } else {
                reply.accept(ended ? new Answer.NotLeader(Shard.NO_REPLICA_ID) : READ_REFUSED);
            }
        }
    }
}
