package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.ledger.EncodedEntries;
import pay.tessaly.money.ledger.LedgerCommand;

/**
 * Entries that a checkout shard owes to the ledger. It is part of the shard's state, so an entry commits together with
 * the step that causes it. Each ledger shard has its own queue, numbered from 1.
 *
 * <p>At a split the child gets a copy of all that is owed. Those entries keep the parent's stream and numbers, so either
 * shard may send them, and the ledger posts them once. The child numbers on from there in a stream of its own, which it
 * starts only when the shared entries are posted, so that no refund overtakes its sale.
 */
public final class Outbox implements Encodable {
    /** @param waiting the checkout that waits for the entry, if it is at hand. It only saves a look-up
     */
    record Owed(EntryKind kind, Text encoded, @Nullable Checkout waiting) {
        Entry entry() {
            return Entry.read(new Decoder(encoded.bytes(), encoded.from(), encoded.from() + encoded.length()));
        }

        String checkout() {
            return waiting != null ? waiting.key() : entry().checkout();
        }
    }

    private static final class Backlog {
        final EntryQueue entries = new EntryQueue();
        long acknowledged;

        /** The entries up to this number are in the parent's stream. */
        long sharedUpTo;
    }

    private final List<Backlog> queues;

    private int size;
    private int parentStream;

    Outbox(int ledgerShards) {
        queues = Stream.generate(Backlog::new).limit(ledgerShards).toList();
    }

    /** Returns the ledger shard that the entry goes to. */
    int add(Entry entry, @Nullable Checkout waiting) {
        int ledgerShard = entry.ledgerShard(queues.size());
        queues.get(ledgerShard).entries.add(entry, waiting);
        size++;
        return ledgerShard;
    }

    void acknowledge(int ledgerShard, long upTo, Consumer<Owed> posted) {
        Backlog queue = queues.get(ledgerShard);
        for (; queue.acknowledged < upTo; queue.acknowledged++) {
            size--;
            posted.accept(queue.entries.removeFirst());
        }
        queue.entries.trim();
    }

    /** The next entries for a ledger shard, after those that are posted or sent already. There may be none. */
    public LedgerCommand.Post next(int source, int ledgerShard, long postedUpTo, long sentUpTo, int maxEntries) {
        Backlog queue = queues.get(ledgerShard);
        long from = Math.max(Math.max(postedUpTo, sentUpTo), queue.acknowledged);
        boolean isShared = Math.max(postedUpTo, queue.acknowledged) < queue.sharedUpTo;
        long room = isShared ? Math.min(maxEntries, queue.sharedUpTo - from) : maxEntries;
        int first = (int) Math.min(from - queue.acknowledged, queue.entries.size());
        EncodedEntries batch = queue.entries.copy(first, Math.clamp(first + room, first, queue.entries.size()));
        return new LedgerCommand.Post(isShared ? parentStream : source, postedUpTo, from, batch);
    }

    /** @param source this shard's own stream */
    public List<OwedSale> salesOf(String checkout, int source) {
        List<OwedSale> sales = new ArrayList<>();
        for (Backlog queue : queues) {
            long number = queue.acknowledged;
            for (int index = 0; index < queue.entries.size(); index++) {
                Owed owed = queue.entries.get(index);
                number++;
                if (owed.kind == EntryKind.SALE && owed.checkout().equals(checkout)) {
                    int stream = number <= queue.sharedUpTo ? parentStream : source;
                    sales.add(new OwedSale(owed.entry().seller(), stream, number));
                }
            }
        }
        return sales;
    }

    public boolean holds(Predicate<Entry> which) {
        return queues.stream()
                .anyMatch(queue -> queue.entries.stream().map(Owed::entry).anyMatch(which));
    }

    /** It decodes no entry. */
    public boolean holdsKind(int ledgerShard, Predicate<EntryKind> which) {
        return queues.get(ledgerShard).entries.stream().anyMatch(owed -> which.test(owed.kind));
    }

    public boolean endsWithEntryOf(int ledgerShard, String checkout) {
        EntryQueue entries = queues.get(ledgerShard).entries;
        return entries.size() > 0 && entries.get(entries.size() - 1).checkout().equals(checkout);
    }

    public long acknowledged(int ledgerShard) {
        return queues.get(ledgerShard).acknowledged;
    }

    /** The number of the newest entry. */
    public long made(int ledgerShard) {
        return acknowledged(ledgerShard) + queues.get(ledgerShard).entries.size();
    }

    /** The entries up to this number are in the parent's stream. */
    public long sharedUpTo(int ledgerShard) {
        return queues.get(ledgerShard).sharedUpTo;
    }

    public int ledgerShards() {
        return queues.size();
    }

    public int size() {
        return size;
    }

    @Override
    public void write(Encoder out) {
        queues.forEach(queue -> queue.entries.write(out.number(queue.acknowledged)));
    }

    void load(Decoder in) {
        for (Backlog queue : queues) {
            queue.acknowledged = in.number();
            for (int left = in.count(); left > 0; left--) {
                add(Entry.read(in), null);
            }
        }
    }

    /** Fills an empty outbox from the binary form of its parent's. */
    void share(int stream, Decoder in) {
        parentStream = stream;
        load(in);
        queues.forEach(queue -> queue.sharedUpTo = queue.acknowledged + queue.entries.size());
    }

    /** Whether it still has entries of its parent's stream. */
    public boolean isSharing() {
        return queues.stream().anyMatch(queue -> queue.acknowledged < queue.sharedUpTo);
    }

    /** Apart from the binary form, since only a shard that has been split has this. */
    public void writeSharing(Encoder out) {
        out.number(parentStream);
        queues.forEach(queue -> out.number(queue.sharedUpTo));
    }

    public void loadSharing(Decoder in) {
        parentStream = in.count();
        queues.forEach(queue -> queue.sharedUpTo = in.number());
    }
}
