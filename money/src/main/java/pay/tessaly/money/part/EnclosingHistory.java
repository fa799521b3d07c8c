package pay.tessaly.money.part;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * A shard's history, with the old records that a command <b>encloses</b>. Each replica evicts at its own pace, and none may wait for the
 * store while it applies a command. So the leader puts the evictable records that the command will look up in front of it, evicted or
 * not. They are the history's own bytes, so a replica does the same with or without them.
 */
public final class EnclosingHistory implements ShardHistory {
    /** Whole records follow. No part has this number, or that of {@link #VALUES}. */
    private static final int RECORDS = 123;

    /** Only positions and values follow. It is for shards below V0_7, whose disks keep every record's key. */
    private static final int VALUES = 125;

    private final ShardHistory history;

    /** By position: the records for the command that the leader is deciding on. */
    private final Map<Long, Item> gathered = new TreeMap<>();

    /** By key: those that came with the last command. They stay for its effects and its reply. */
    private final Map<String, Item> enclosed = new HashMap<>();

    private boolean isTiered;
    private boolean enclosesRecords;

    public EnclosingHistory(ShardHistory history) {
        this.history = history;
    }

    /** Whether commands enclose anything. From V0_7 they always do, so a leader that has yet to hear of a disk budget misses nothing. */
    public boolean encloses() {
        return isTiered || enclosesRecords;
    }

    /** Whether the cluster evicts to a store. */
    public boolean isTiered() {
        return isTiered;
    }

    public void setTiered(boolean value) {
        isTiered = value;
    }

    void upgrade(FeatureLevel level) {
        enclosesRecords = level.atLeast(FeatureLevel.V0_7);
    }

    /**
     * For the leader: the next command may look this key up.
     *
     * @throws pay.tessaly.base.Evicted if its record has yet to be fetched
     */
    public void enclose(@Nullable String key) {
        Item item = encloses() && key != null ? history.find(key) : null;
        if (item != null && (item.kind() == Stored.CHECKOUT || (enclosesRecords && isLookedUpOnceGone(item.kind())))) {
            gathered.put(
                    item.position(), new Item(item.position(), item.next(), item.kind(), item.key(), item.value()));
        }
    }

    private static boolean isLookedUpOnceGone(int kind) {
        return kind == Stored.RESTATED || kind == Stored.RELEASE_EVENT;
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
        Encoder records = new Encoder().number(enclosesRecords ? RECORDS : VALUES);
        records.list(gathered.values(), (item, to) -> {
            to.number(item.position());
            if (enclosesRecords) {
                to.number(item.next() - item.position()).number(item.kind()).text(item.key());
            }
            to.bytes(item.value().rest());
        });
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
        boolean areWhole = command.skipIf(RECORDS);
        for (int left = areWhole || command.skipIf(VALUES) ? command.count() : 0; left > 0; left--) {
            Item item = areWhole ? readWhole(command) : withValue(history.read(command.number()), command);
            enclosed.put(item.key(), item);
        }
    }

    private static Item readWhole(Decoder in) {
        long position = in.number();
        return new Item(position, position + in.number(), in.count(), in.text(), new Decoder(in.bytes()));
    }

    private static Item withValue(Item outlined, Decoder in) {
        return new Item(outlined.position(), outlined.next(), outlined.kind(), outlined.key(), new Decoder(in.bytes()));
    }

    /** A command that was committed in between may have hidden the enclosed record. */
    @Override
    public @Nullable Item find(String key) {
        Item known = enclosed.isEmpty() ? null : enclosed.get(key);
        if (known == null) {
            return history.find(key);
        }
        Item later = history.find(key, known.next());
        return later != null ? later : known.fork();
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
    public long scanStartFor(long position) {
        return history.scanStartFor(position);
    }

    @Override
    public long end() {
        return history.end();
    }
}
