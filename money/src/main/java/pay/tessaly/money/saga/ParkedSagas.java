package pay.tessaly.money.saga;

import java.util.Comparator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;

/**
 * Open sagas that are only in the history, because they wait for a client and may do so for days.
 *
 * <p>A saga is parked if it isn't in memory and its latest record is a parked one. Every such record gets an entry in
 * the deadline index, and only the command that wakes the saga takes that entry out. So each open saga is either in
 * memory or in the index, and none can miss its deadline. A saga that wakes early leaves its entry behind, to be
 * dropped when it falls due; if it is parked again, it gets another.
 *
 * <p>An index is woken in order, so {@link Saga#isUrgent urgent} sagas have one of their own, where no backlog of the
 * others is ahead of them. So has each gateway, whose sagas can't be woken while it is down.
 */
public final class ParkedSagas implements Encodable {
    /** As the start of a visit, the newest record. As the start of the next, that there is none. */
    public static final long NO_POSITION = 0;

    /** Each takes a read and a look-up, on the shard's reactor. */
    private static final int MAX_VISITED = 500;

    private final ShardHistory history;
    private final SortedMap<WakeQueue, DeadlineIndex> indexes = new TreeMap<>();
    private boolean keepsUrgentApart;
    private boolean keepsGatewaysApart;
    private long count;

    ParkedSagas(ShardHistory history) {
        this.history = history;
        // Writing an image then changes nothing.
        List.of(false, true).forEach(urgent -> indexes.put(WakeQueue.mixed(urgent), new DeadlineIndex(history)));
    }

    /** From now on the binary form has both indexes. An urgent saga that is in the common one moves when it is next parked. */
    public void keepUrgentApart() {
        keepsUrgentApart = true;
    }

    /** From now on the binary form has the gateways' indexes. A saga that is in a mixed one moves when it falls due. */
    public void keepGatewaysApart() {
        keepsGatewaysApart = true;
    }

    /** Whether a saga of this queue that falls due is only parked again, in its gateway's. That takes no memory. */
    public boolean isOnlySorted(WakeQueue queue) {
        return keepsGatewaysApart && queue.isMixed();
    }

    private DeadlineIndex index(WakeQueue queue) {
        return indexes.computeIfAbsent(queue, _ -> new DeadlineIndex(history));
    }

    public long count() {
        return count;
    }

    /** At most this many of them are urgent. It counts the entries that are left behind too. */
    public long mostUrgent() {
        return Math.min(
                count,
                indexes.entrySet().stream()
                        .mapToLong(
                                each -> each.getKey().urgent() ? each.getValue().size() : 0)
                        .sum());
    }

    /** No saga is due before this. */
    public long nextDueMs() {
        return indexes.values().stream().mapToLong(DeadlineIndex::nextDueMs).reduce(Long.MAX_VALUE, Math::min);
    }

    public List<WakeQueue> dueQueues(long nowMs) {
        return indexes.keySet().stream().filter(queue -> isDue(queue, nowMs)).toList();
    }

    boolean isDue(WakeQueue queue, long nowMs) {
        DeadlineIndex index = indexes.get(queue);
        return index != null && index.nextDueMs() <= nowMs;
    }

    public PagesInUse pagesInUse() {
        return PagesInUse.of(indexes.values().stream().flatMapToLong(DeadlineIndex::pages));
    }

    void park(Saga saga, int kind) {
        boolean urgent = keepsUrgentApart && saga.isUrgent();
        index(keepsGatewaysApart ? new WakeQueue(saga.place(), urgent) : WakeQueue.mixed(urgent))
                .add(saga.dueMs(), history.append(kind, saga.key(), saga));
        count++;
    }

    /** For a saga that isn't in memory. */
    boolean contains(String key) {
        ShardHistory.Item item = count == 0 ? null : history.find(key);
        return item != null && Stored.isParked(item.kind());
    }

    /**
     * Gives the records that one page of the indexes points to, unless later ones hide them. Start at {@link DeadlineIndex#NO_PAGE}, and
     * go on with the page that this returns until it is that again.
     */
    public long forEachOn(long page, Consumer<ShardHistory.Item> action) {
        indexes.values().forEach(index -> index.forEachOn(page, position -> visitUnlessHidden(position, action)));
        return indexes.values().stream()
                .flatMapToLong(index -> index.pageAfter(page).stream())
                .min()
                .orElse(DeadlineIndex.NO_PAGE);
    }

    /**
     * Gives the keys of some parked sagas, the last parked first, for as long as the visitor returns true.
     *
     * @param startEnd a record from here on hides none. So a saga that is parked anew during a walk is still met at its former place
     * @return the position to go on before
     */
    public long visitBefore(long before, long startEnd, Predicate<String> visitor) {
        long end = before == NO_POSITION ? Long.MAX_VALUE : before;
        List<Long> positions = indexes.values().stream()
                .flatMap(index -> index.lastBefore(end, MAX_VISITED))
                .sorted(Comparator.reverseOrder())
                .limit(MAX_VISITED)
                .toList();
        for (long position : positions) {
            ShardHistory.Item record = history.readIfAtHand(position);
            ShardHistory.Item later = record == null ? null : history.find(record.key(), position + 1);
            if (record != null && (later == null || later.position() >= startEnd) && !visitor.test(record.key())) {
                return position;
            }
        }
        return positions.size() == MAX_VISITED ? positions.getLast() : NO_POSITION;
    }

    /** The positions that the indexes of the urgent have now, hidden or not, and that are due by this time. Pages are read as they are reached. */
    public PrimitiveIterator.OfLong urgentDueBy(long dueMs) {
        return indexes.entrySet().stream()
                .filter(each -> each.getKey().urgent())
                .flatMap(each -> each.getValue().dueBy(dueMs))
                .toList()
                .stream()
                .flatMapToLong(Supplier::get)
                .iterator();
    }

    /** After a split. Until then the count is too high, which only costs look-ups. */
    public void countHandedOver(long sagas) {
        count -= sagas;
    }

    void countWoken() {
        count--;
    }

    /**
     * Takes up to {@code limit} entries that are due, and gives the records of those that no later record hides.
     *
     * @param isWanted no other key is looked up. Its last record may be a parked one that was due sooner, and has left the disk
     */
    void takeDue(
            WakeQueue queue, long nowMs, int limit, Predicate<String> isWanted, Consumer<ShardHistory.Item> action) {
        index(queue).takeDue(nowMs, limit, position -> {
            ShardHistory.Item record = history.readIfAtHand(position);
            if (record != null && isWanted.test(record.key()) && !isHidden(record)) {
                action.accept(record);
            }
        });
    }

    private void visitUnlessHidden(long position, Consumer<ShardHistory.Item> action) {
        // A record that an index still points to leaves the disk only once it is hidden.
        ShardHistory.Item record = history.readIfAtHand(position);
        if (record != null && !isHidden(record)) {
            action.accept(record);
        }
    }

    private boolean isHidden(ShardHistory.Item record) {
        return history.find(record.key(), record.position() + 1) != null;
    }

    @Override
    public void write(Encoder out) {
        index(WakeQueue.mixed(false)).write(out.number(count));
        if (keepsUrgentApart) {
            index(WakeQueue.mixed(true)).write(out);
        }
        if (keepsGatewaysApart) {
            out.list(indexes.keySet().stream().filter(queue -> !queue.isMixed()).toList(), (queue, to) -> {
                queue.write(to);
                index(queue).write(to);
            });
        }
    }

    void load(Decoder in) {
        count = in.number();
        index(WakeQueue.mixed(false)).load(in);
        if (keepsUrgentApart) {
            index(WakeQueue.mixed(true)).load(in);
        }
        for (int left = keepsGatewaysApart ? in.count() : 0; left > 0; left--) {
            index(WakeQueue.read(in)).load(in);
        }
    }
}
