package pay.tessaly.money.part;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * A shard's history, with the finished checkouts that a command <b>encloses</b>. Each replica evicts old checkouts at its own pace, and
 * none may wait for the store while it applies a command. So the leader puts those that the command will read in front of it, evicted or
 * not. They are the history's own bytes, so a replica does the same with or without them.
 */
public final class EnclosingHistory implements ShardHistory {
    /** No part has this number. */
    private static final int MARK = 125;

    private final ShardHistory history;

    /** By position: the values for the command that the leader is deciding on. */
    private final Map<Long, byte[]> gathered = new TreeMap<>();

    /** Those that came with the last command. They stay for its effects and its reply. */
    private final Map<Long, byte[]> enclosed = new HashMap<>();

    private boolean encloses;

    public EnclosingHistory(ShardHistory history) {
        this.history = history;
    }

    /** Whether commands enclose anything. They must once some replica may evict. */
    public boolean encloses() {
        return encloses;
    }

    public void setEncloses(boolean value) {
        encloses = value;
    }

    /**
     * For the leader: the next command may read this checkout.
     *
     * @throws pay.tessaly.base.Evicted if it has yet to be fetched
     */
    public void enclose(@Nullable String checkout) {
        Item item = encloses && checkout != null ? history.find(checkout) : null;
        if (item != null && item.kind() == Stored.CHECKOUT) {
            gathered.put(item.position(), item.value().rest());
        }
    }

    /** Forgets what was gathered for a command that wasn't committed. */
    public void startCommand() {
        gathered.clear();
    }

    public boolean hasGathered() {
        return !gathered.isEmpty();
    }

    /** The command, behind all that was gathered for it. */
    public Encodable around(Encodable command) {
        if (gathered.isEmpty()) {
            return command;
        }
        Encoder records = new Encoder()
                .number(MARK)
                .list(
                        gathered.entrySet(),
                        (each, to) -> to.number(each.getKey()).bytes(each.getValue()));
        gathered.clear();
        return out -> command.write(out.raw(records));
    }

    /**
     * For a command that the leader proposes by itself, outside the admission of another.
     *
     * @throws pay.tessaly.base.Evicted if the checkout has yet to be fetched
     */
    public Encodable withCheckout(String checkout, Encodable command) {
        startCommand();
        enclose(checkout);
        return around(command);
    }

    /** Takes what {@link #around} has put in front of a command. */
    void open(Decoder command) {
        enclosed.clear();
        for (int left = command.skipIf(MARK) ? command.count() : 0; left > 0; left--) {
            enclosed.put(command.number(), command.bytes());
        }
    }

    @Override
    public @Nullable Item find(String key) {
        Item item = history.find(key);
        if (item == null || enclosed.isEmpty()) {
            return item;
        }
        byte[] value = enclosed.get(item.position());
        return value == null ? item : new Item(item.position(), item.next(), item.kind(), key, new Decoder(value));
    }

    @Override
    public @Nullable Item find(String key, long since) {
        return history.find(key, since);
    }

    @Override
    public @Nullable Item readIfAtHand(long position) {
        return history.readIfAtHand(position);
    }

    @Override
    public void prefetch(String key) {
        history.prefetch(key);
    }

    @Override
    public long append(int kind, String key, Encodable value) {
        return history.append(kind, key, value);
    }

    @Override
    public Item read(long position) {
        return history.read(position);
    }

    @Override
    public boolean scan(long from, Predicate<Item> visitor) {
        return history.scan(from, visitor);
    }

    @Override
    public long end() {
        return history.end();
    }
}
