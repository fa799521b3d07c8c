package pay.tessaly.money.pending;

import static java.util.Objects.requireNonNull;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.saga.DeadlineIndex;
import pay.tessaly.money.saga.DeadlineIndex.Deadline;
import pay.tessaly.money.saga.Stored;

/**
 * The timed sales that have no key, which are released strictly by their time and then their position. That order stands in for
 * a key on each release:
 *
 * <ul>
 *   <li>A sale is released if it isn't after the last one that was taken.
 *   <li>Each batch of releases follows a numbered mark, so a release is found by a search among the marks.
 *   <li>A sale whose funds change is added a second time. Only one that comes up twice in a row needs a look-up.
 * </ul>
 */
final class DueSales implements Encodable {
    /** Takes each sale whose time has come. */
    interface Taker {
        void take(Deadline sale, boolean hasChanged);
    }

    private final ShardHistory history;
    private final DeadlineIndex deadlines;
    private Deadline lastTaken = new Deadline(0, 0);
    private long marks;
    private Deadline lastTold = lastTaken;

    /** It becomes {@link #lastTold} once the releases before {@link #nextToldAt} have their events. */
    private Deadline nextTold = lastTaken;

    private long nextToldAt;

    DueSales(ShardHistory history) {
        this.history = history;
        deadlines = DeadlineIndex.inStrictOrder(history);
    }

    /** A leader's clock may be behind its predecessor's, and a sale before the last one taken would pass for released. */
    boolean takes(long dueMs) {
        return dueMs > lastTaken.dueMs();
    }

    /** For a new sale that it {@link #takes}, and once more if that changes before it is taken. */
    void add(Deadline sale) {
        deadlines.add(sale.dueMs(), sale.position());
    }

    boolean hasTaken(Deadline sale) {
        return sale.compareTo(lastTaken) <= 0;
    }

    void takeDue(long nowMs, int limit, Taker taker) {
        for (int left = limit; left > 0 && deadlines.nextDueMs() <= nowMs; left--) {
            lastTaken = deadlines.takeFirst();
            boolean hasChanged = lastTaken.equals(deadlines.first());
            if (hasChanged) {
                deadlines.takeFirst();
            }
            taker.take(lastTaken, hasChanged);
        }
    }

    /** Must come just before the releases of the sales that one command has taken. */
    void mark(Deadline firstTaken) {
        history.append(Stored.RELEASE_MARK, keyOf(++marks), firstTaken);
    }

    /**
     * The release of a sale that was taken, and hadn't changed. The search starts at the newest mark.
     *
     * @param since where a record starts, or 0. A release before it isn't found, since those records may have left the disk
     */
    ShardHistory.@Nullable Item releaseOf(Deadline sale, LegId leg, long since) {
        long low = marks;
        long high = marks;
        for (long step = 1; isAfter(markAt(low), sale); step *= 2) {
            if (markAt(low).position() < since) {
                return null;
            }
            high = low - 1;
            low = Math.max(1, low - step);
        }
        while (low < high) {
            long middle = (low + high + 1) / 2;
            if (isAfter(markAt(middle), sale)) {
                high = middle - 1;
            } else {
                low = middle;
            }
        }
        ShardHistory.Item[] found = new ShardHistory.Item[1];
        long batch = markAt(low).next();
        history.scan(Math.max(batch, since), item -> {
            boolean isIt = item.kind() == Stored.RELEASE
                    && LegId.of(item.key(), item.value().fork()).equals(leg);
            found[0] = isIt ? item : null;
            return !isIt && item.kind() != Stored.RELEASE_MARK;
        });
        Invariant.check(found[0] != null || batch < since, "a sale that was taken has its release");
        return found[0];
    }

    /**
     * The releases before one position have their events. Until a sale has been taken this notes nothing: an image below V0_7
     * has no place for it, so a replica that had restarted would differ from its peers after the upgrade.
     *
     * @param releasesEnd where the last release so far ends
     */
    void noteTold(long upTo, long releasesEnd) {
        if (marks > 0 && upTo >= nextToldAt) {
            lastTold = nextTold;
            nextTold = lastTaken;
            nextToldAt = releasesEnd;
        }
    }

    /** The sales up to this one have been released, and those releases have their events. It reads nothing. */
    Deadline lastTold(boolean areAllTold) {
        return areAllTold ? lastTaken : lastTold;
    }

    LongStream pages() {
        return deadlines.pages();
    }

    private static boolean isAfter(ShardHistory.Item mark, Deadline sale) {
        return Deadline.read(mark.value()).compareTo(sale) > 0;
    }

    private ShardHistory.Item markAt(long number) {
        return requireNonNull(history.find(keyOf(number)));
    }

    private static String keyOf(long mark) {
        return "!due:" + mark;
    }

    long nextDueMs() {
        return deadlines.nextDueMs();
    }

    @Override
    public void write(Encoder out) {
        lastTaken.write(out.number(marks));
        lastTold.write(out);
        nextTold.write(out.number(nextToldAt));
        deadlines.write(out);
    }

    void load(Decoder in) {
        marks = in.number();
        lastTaken = Deadline.read(in);
        lastTold = Deadline.read(in);
        nextToldAt = in.number();
        nextTold = Deadline.read(in);
        deadlines.load(in);
    }
}
