package pay.tessaly.backoffice.reconcile;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.reconcile.Booked;

/** The operations that some records in a row list, with their {@link MatchKeys keys}. Any thread can work them out. They are then taken in order. */
final class RecordOperations {
    interface Taker {
        void take(Booked operation, long key, long position);
    }

    /** See {@link MatchKeys#nameGateways}. */
    final boolean keysNameGateways;

    /** Whether the history had more when these were read. */
    final boolean hasLeftSome;

    private final List<Booked> operations = new ArrayList<>();
    private final LongArrayList keys = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    private final long end;
    private int taken;

    RecordOperations(List<ShardHistory.Item> records, MatchKeys keying, boolean keysNameGateways, long historyEnd) {
        this.keysNameGateways = keysNameGateways;
        end = records.isEmpty() ? historyEnd : records.getLast().next();
        hasLeftSome = end < historyEnd;
        for (ShardHistory.Item item : records) {
            Booked.forEachIn(item, booked -> {
                operations.add(booked);
                keys.add(keying.of(booked, item.key(), keysNameGateways));
                positions.add(item.position());
            });
        }
    }

    /** Gives all the operations of so many records that have any. Returns the position before which all have been given. */
    long take(int records, Taker taker) {
        for (int left = records; left > 0 && !isUsedUp(); left--) {
            long position = positions.getLong(taken);
            for (; !isUsedUp() && positions.getLong(taken) == position; taken++) {
                taker.take(operations.get(taken), keys.getLong(taken), position);
            }
        }
        return isUsedUp() ? end : positions.getLong(taken);
    }

    boolean isUsedUp() {
        return taken == operations.size();
    }
}
