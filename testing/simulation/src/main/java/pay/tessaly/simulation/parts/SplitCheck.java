package pay.tessaly.simulation.parts;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.simulation.world.Violation;

/** Whatever a parent held of a checkout, in a part or in a record with a key, the checkout's owner holds after a split. */
final class SplitCheck {
    private record Gift(HashSlice slice, Contents before, Map<String, Contents.Stored> records) {}

    private final Map<Integer, Gift> byChild = new HashMap<>();

    void given(Contents before, ShardState parent, ShardHistory history) {
        Ownership ownership = parent.ownership();
        before.requireKept(ownership::owns, Contents.of(parent), "", "in the parent of a split");
        Map<String, Contents.Stored> latest = new LinkedHashMap<>();
        Contents.Stored.from(0, history).forEach(record -> latest.put(record.key(), record));
        latest.remove(ShardHistory.NO_KEY);
        // The audit feed reads every shard, and would list a copy twice.
        latest.values().removeIf(record -> record.kind() == Stored.ACT);
        HashSlice slice = requireNonNull(ownership.heir(ownership.lastHeir())).slice();
        byChild.put(ownership.lastHeir(), new Gift(slice, before, latest));
    }

    void taken(int shard, ShardState child, ShardHistory history) {
        Gift gift = requireNonNull(byChild.get(shard));
        // A hold that its parent had woken is parked again.
        Map<String, String> parked = Contents.Stored.from(child.ownership().firstOwnPosition(), history).stream()
                .filter(record -> Stored.isParked(record.kind()))
                .collect(Collectors.toMap(Contents.Stored::key, record -> record.key() + record.value()));
        gift.before.requireKept(
                gift.slice::contains, Contents.of(child), String.join("", parked.values()), "in the child of a split");
        gift.records.forEach((key, record) -> {
            // The audit log stays with the parent, though an operator's word in it names a payment.
            if (!parked.containsKey(key)
                    && !key.startsWith("!filed:call.settled")
                    && Contents.mentions(key + record.value()).keySet().stream().anyMatch(gift.slice::contains)) {
                ShardHistory.Item copy = history.find(key);
                Violation.unless(
                        copy != null && Contents.Stored.of(copy).equals(record),
                        "the child of a split lacks the record %s, of kind %d",
                        key,
                        record.kind());
            }
        });
    }
}
