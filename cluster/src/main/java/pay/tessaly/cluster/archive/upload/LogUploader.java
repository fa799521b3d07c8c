package pay.tessaly.cluster.archive.upload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;

/**
 * Gathers the entries of all shards that a node leads into one series of objects, so that the count of writes doesn't
 * grow with the shards. Uploads overlap, but count only in order. It runs on the first reactor.
 *
 * <p>Nothing is confirmed before the {@link Head} tells of it. So that this takes one write's time and not two, an object that starts
 * alone is <b>mirrored</b>: every head has a copy of its entries until it is stored, and tells of them from then on. A restore takes
 * whichever of the two it finds. Small objects therefore wait until they can start alone, and until somebody waits for one of their entries.
 */
final class LogUploader {
    /**
     * Beyond the size of so many segments that isn't stored, which is 64 MiB, shards stop handing entries over. They write
     * a base when the store is back.
     */
    private static final long MAX_HELD_SEGMENTS = 16;

    private static final int MAX_OBJECT_BYTES = 4 << 20;
    private static final int MAX_UPLOADS = 12;

    /** What an entry costs in memory beyond its commands. */
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** The least time between two objects. A bucket charges for each. */
    private static final long BUCKET_INTERVAL_MS = 50;

    private static final long FOLDER_INTERVAL_MS = 5;

    /** A checkout waits for three objects in a row. Mirrored ones go one at a time, so only a quick folder gets more for this. */
    private static final long MIRRORED_FOLDER_INTERVAL_MS = 2;

    /** In a synchronous archive, an entry that nobody waits for may wait this long for one that somebody does. */
    private static final long UNHURRIED_MS = 500;

    /** So many bytes start at once, beside any upload that is under way. */
    private static final int LARGE_OBJECT_BYTES = 1 << 20;

    private static final long IDLE_MS = 700;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    /** What the cluster needs of the log just now. */
    enum Mode {
        /** No payment waits for it. */
        TRAILING,
        /** Payments wait, and an earlier release may restore it, which looks for no entries in a head. */
        UNMIRRORED,
        MIRRORED
    }

    /** Is told, on this uploader's loop, that its entries are stored up to one. */
    interface Sender {
        /** Whether a stored base leads to its entries, without which they don't count. */
        boolean hasBase();

        /** @param isInHead whether they count, and a stored head has them or tells of them */
        void onStored(long entry, boolean isInHead);
    }

    private record Queued(LogObject.Entry entry, Sender sender) {}

    private static final class Upload {
        final Map<Sender, LogObject.Entry> lastEntries = new LinkedHashMap<>();
        final CompletableFuture<Boolean> isInHead = new CompletableFuture<>();
        List<LogObject.Entry> mirrored = List.of();
        final List<Runnable> waiting = new ArrayList<>();
        final long startedMs;
        int bytes;
        boolean isDone;

        Upload(long startedMs) {
            this.startedMs = startedMs;
        }
    }

    private final Loop loop;
    private final StoreCalls calls;
    private final Names.Epoch epoch;
    private final boolean isBucket;
    private final long maxHeldBytes;
    private final long run;
    private final Supplier<Mode> mode;
    private final Head head;
    private final ArrayDeque<Queued> queue = new ArrayDeque<>();
    private final ArrayDeque<Upload> uploads = new ArrayDeque<>();
    private final Map<Integer, LogPosition> counted = new ConcurrentSkipListMap<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private volatile long nextNumber;
    private volatile long waitingSinceMs = NOT_WAITING;
    private final List<Runnable> awaitingObject = new ArrayList<>();
    private final AtomicLong placement = new AtomicLong();
    private long lastWriteMs = Long.MIN_VALUE;
    private long timerMs = NOT_WAITING;
    private long queuedSinceMs;
    private long queuedBytes;
    private boolean isHurried;

    LogUploader(Loop loop, StoreCalls calls, Names.Epoch epoch, ArchiveSetting setting, long run, Supplier<Mode> mode) {
        this.mode = mode;
        this.loop = loop;
        this.calls = calls;
        this.epoch = epoch;
        this.run = run;
        head = new Head(
                loop, calls, epoch, run, () -> objectOf(uploads.isEmpty() ? List.of() : uploads.getFirst().mirrored));
        maxHeldBytes = MAX_HELD_SEGMENTS * setting.segmentBytes();
        String url = setting.url();
        isBucket = url.contains("://") && !url.startsWith("file:");
    }

    /** On any reactor. Entries that it hands over from now on are in this object, or in later ones. */
    LogObject.Name next() {
        return new LogObject.Name(run, nextNumber);
    }

    LogObject.Name firstUnstored() {
        return new LogObject.Name(run, nextNumber - uploads.size());
    }

    boolean isFull() {
        return heldBytes.get() >= maxHeldBytes;
    }

    long waitedMs(long nowMs) {
        long sinceMs = Math.min(waitingSinceMs, head.writingSinceMs());
        return sinceMs == NOT_WAITING ? 0 : nowMs - sinceMs;
    }

    /** On any reactor. */
    void noteCounted(int shard, LogPosition entry) {
        counted.merge(shard, entry, LogPosition::max);
    }

    /** On any reactor. */
    void add(int shard, LogItem item, Sender sender) {
        heldBytes.addAndGet(bytesOf(item));
        loop.execute(() -> {
            queuedSinceMs = queue.isEmpty() ? loop.nowMs() : queuedSinceMs;
            queuedBytes += bytesOf(item);
            queue.add(new Queued(new LogObject.Entry(shard, item), sender));
            startIfDue();
        });
    }

    /** On the reactor that has added it. Somebody waits for this entry. */
    void hurry(Sender sender, long entry) {
        loop.execute(() -> {
            isHurried = isHurried
                    || queue.stream()
                            .anyMatch(each -> each.sender.equals(sender)
                                    && each.entry.item().position().index() <= entry);
            startIfDue();
        });
    }

    /** On any reactor. The next object tells of it, so that a restore can notice if it is deleted. */
    void notePlacement(long version) {
        placement.accumulateAndGet(version, Math::max);
        writeObject(() -> {});
    }

    /** On any reactor. Makes an object even if there is no entry, and goes on, on this uploader's loop, once that is stored. */
    void writeObject(Runnable then) {
        loop.execute(() -> {
            awaitingObject.add(then);
            startIfDue();
        });
    }

    /** On any reactor. Goes on, on this uploader's loop, once a stored head tells of all that is noted by now. */
    void renewHead(Runnable then) {
        loop.execute(() -> renewHeadAndGoOn(then));
    }

    private void renewHeadAndGoOn(Runnable then) {
        head.renew(() -> {
            then.run();
            startIfDue();
        });
    }

    private static int bytesOf(LogItem item) {
        return item.batch().length + ENTRY_OVERHEAD_BYTES;
    }

    /**
     * Renews the head if nothing else has been written lately. So idle nodes find a full store too, and a busy one doesn't take
     * it for a fault of its own.
     */
    void probeIfIdle() {
        if (uploads.isEmpty() && head.writingSinceMs() == Head.NOT_WRITING && loop.nowMs() - IDLE_MS >= lastWriteMs) {
            lastWriteMs = loop.nowMs();
            renewHeadAndGoOn(() -> {});
        }
    }

    /** No object comes before the first head, so a log without one shows a loss. */
    private void startIfDue() {
        if (!head.exists() || (queue.isEmpty() && awaitingObject.isEmpty()) || uploads.size() >= MAX_UPLOADS) {
            return;
        }
        Mode now = mode.get();
        boolean mayWait = queuedBytes < LARGE_OBJECT_BYTES && awaitingObject.isEmpty();
        if (mayWait && now == Mode.MIRRORED && (!uploads.isEmpty() || head.writingSinceMs() != Head.NOT_WRITING)) {
            return;
        }
        boolean isUnhurried = mayWait && !isHurried && now != Mode.TRAILING;
        long dueMs =
                Math.max(lastWriteMs + intervalMs(now), isUnhurried ? queuedSinceMs + UNHURRIED_MS : Long.MIN_VALUE);
        if (loop.nowMs() >= dueMs) {
            start(now == Mode.MIRRORED && uploads.isEmpty());
            startIfDue();
        } else if (dueMs < timerMs) {
            timerMs = dueMs;
            loop.schedule(dueMs - loop.nowMs(), () -> {
                if (timerMs == dueMs) {
                    timerMs = NOT_WAITING;
                    startIfDue();
                }
            });
        }
    }

    private long intervalMs(Mode now) {
        if (isBucket) {
            return BUCKET_INTERVAL_MS;
        }
        return now == Mode.MIRRORED ? MIRRORED_FOLDER_INTERVAL_MS : FOLDER_INTERVAL_MS;
    }

    private void start(boolean isMirrored) {
        Upload upload = new Upload(loop.nowMs());
        lastWriteMs = upload.startedMs;
        upload.waiting.addAll(awaitingObject);
        awaitingObject.clear();
        List<LogObject.Entry> entries = new ArrayList<>();
        while (!queue.isEmpty() && upload.bytes < MAX_OBJECT_BYTES) {
            Queued next = queue.remove();
            entries.add(next.entry);
            upload.lastEntries.put(next.sender, next.entry);
            upload.bytes += bytesOf(next.entry.item());
        }
        queuedBytes -= upload.bytes;
        isHurried &= !queue.isEmpty();
        LogObject.Name name = next();
        Encoder content = new Encoder(upload.bytes);
        objectOf(entries).write(content);
        nextNumber = name.number() + 1;
        uploads.add(upload);
        waitingSinceMs = uploads.getFirst().startedMs;
        calls.put(name.in(epoch), content.toBytes(), () -> finish(upload));
        if (isMirrored && !entries.isEmpty()) {
            upload.mirrored = entries;
            renewHeadAndGoOn(() -> upload.isInHead.complete(true));
        }
    }

    private LogObject objectOf(List<LogObject.Entry> entries) {
        List<LogObject.Counted> soFar = counted.entrySet().stream()
                .map(each -> new LogObject.Counted(each.getKey(), each.getValue()))
                .toList();
        return new LogObject(loop.wallMs(), firstUnstored().number(), placement.get(), soFar, entries, true);
    }

    private void finish(Upload upload) {
        upload.isDone = true;
        while (!uploads.isEmpty() && uploads.getFirst().isDone) {
            Upload first = uploads.remove();
            heldBytes.addAndGet(-first.bytes);
            first.lastEntries.forEach((sender, last) -> tell(sender, last, first));
            first.waiting.forEach(Runnable::run);
        }
        waitingSinceMs = uploads.isEmpty() ? NOT_WAITING : uploads.getFirst().startedMs;
        startIfDue();
    }

    /** A mirrored object's entries are counted here and now, since the next head no longer has their copy. */
    private void tell(Sender sender, LogObject.Entry last, Upload stored) {
        LogPosition position = last.item().position();
        if (stored.mirrored.isEmpty() || !sender.hasBase()) {
            sender.onStored(position.index(), false);
        } else {
            noteCounted(last.shard(), position);
            var _ = stored.isInHead.thenRun(() -> sender.onStored(position.index(), true));
        }
    }
}
