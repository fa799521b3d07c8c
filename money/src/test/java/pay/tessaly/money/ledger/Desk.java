package pay.tessaly.money.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.JournalCheck;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.Sections;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.Effect;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** A ledger on a history in memory, with a clock that the test sets. */
public final class Desk implements ShardHistory {
    record Kept(int kind, String key, byte[] bytes) {}

    public final List<GatewayCall> calls = new ArrayList<>();
    public long nowMs = 1_800_000_000_000L;
    final NavigableMap<Long, Kept> records = new TreeMap<>();
    long reads;

    /** The positions of the records that have left the disk. A read of one throws, unless {@link #fetchesLeft} allows its fetch. */
    final Set<Long> evicted = new HashSet<>();

    long fetchesLeft;
    private long evictedEnd;
    private final Map<String, Long> positions = new HashMap<>();
    private long end = 1;
    private @Nullable ReconciledSagas<Ledger> shard;

    private final int accountsInMemory;

    public Desk() {
        this(Balances.IN_MEMORY);
    }

    Desk(int accountsInMemory) {
        this.accountsInMemory = accountsInMemory;
    }

    private ReconciledSagas<Ledger> shard() {
        if (shard == null) {
            shard = ReconciledSagas.ofLedger(7, this, accountsInMemory);
        }
        return shard;
    }

    public Ledger ledger() {
        return shard().sagas();
    }

    public Reconciliation reconciliation() {
        return shard().reconciliation();
    }

    /** Goes on from the ledger's binary form, as after a crash. */
    public void restart() {
        byte[] image = ledger().toBytes();
        byte[] reconciled = reconciliation().toBytes();
        FeatureLevel level = ledger().level();
        byte[] untold = ledger().pending().untold().toBytes();
        shard = null;
        reconciliation().load(new Decoder(reconciled));
        ledger().upgrade(level);
        ledger().load(new Decoder(image));
        ledger().pending().untold().load(new Decoder(untold));
        assertThat(ledger().toBytes()).isEqualTo(image);
    }

    /** The ledger's binary form, as a shard's image starts. */
    byte[] image() {
        Encoder out = ledger().level().writeMark(new Encoder());
        Sections.write(List.of(ledger()), ledger().level(), out, Part::write);
        return out.toBytes();
    }

    /** Takes a check through all its passes. */
    JournalCheck run(JournalCheck check) {
        do {
            records.keySet().forEach(position -> check.add(read(position)));
            boolean done = false;
            while (!done) {
                done = check.compareState(2);
            }
        } while (check.startNextPass());
        return check;
    }

    public long sell(String seller, String currency, String checkout, Split split) {
        return ledger().journal().post(new Entry(EntryKind.SALE, seller, currency, split, checkout, "", "op"), nowMs);
    }

    public Reply apply(Encodable command) {
        Encodable whole = command instanceof FinanceCommand finance ? new LedgerCommand.OfFinance(finance) : command;
        return applyTo(ledger(), whole);
    }

    public Reply applyTo(Part shard, Encodable command) {
        Effects effects = new Effects();
        Reply reply = shard.apply(new Decoder(command.toBytes()), nowMs, effects);
        effects.drain(effect -> {
            if (effect instanceof Effect.CallOpened(GatewayCall call)) {
                calls.add(call);
            } else if (effect instanceof Effect.CapturesOpened opened) {
                opened.checkout().forEachOpenCall(calls::add);
            }
        });
        return reply;
    }

    /** The value in a reply that must have one. */
    public static Decoder open(Reply reply) {
        Encodable bytes = reply::writeReply;
        Decoder in = new Decoder(bytes.toBytes());
        assertThat(in.choice(Verdict.ALL)).isEqualTo(Verdict.OK);
        return in;
    }

    @Override
    public long append(int kind, String key, Encodable value) {
        long position = end;
        byte[] bytes = value.toBytes();
        records.put(position, new Kept(kind, key, bytes));
        positions.put(key, position);
        end += bytes.length + 1;
        return position;
    }

    @Override
    public @Nullable Item find(String key) {
        Long position = positions.get(key);
        return position == null ? null : read(position);
    }

    @Override
    public Item read(long position) {
        reads++;
        fetchIf(evicted.contains(position), position);
        return stored(position);
    }

    @Override
    public @Nullable Item readIfAtHand(long position) {
        return evicted.contains(position) ? null : read(position);
    }

    private void fetchIf(boolean isAbsent, long position) {
        if (isAbsent && fetchesLeft == 0) {
            throw new Evicted(position, (_, _) -> {});
        }
        fetchesLeft -= isAbsent ? 1 : 0;
    }

    public void evict(long position) {
        evicted.add(position);
    }

    /** Lets all go that the ledger's rule allows just now. */
    void evict() {
        OldEntries rule = requireNonNull(OldEntries.of(ledger()));
        evictedEnd = Math.min(end, rule.pinnedFrom());
        for (long position : records.headMap(evictedEnd).keySet()) {
            if (!evicted.contains(position)
                    && rule.test(stored(position), key -> positions.getOrDefault(key, position) != position)) {
                evicted.add(position);
            }
        }
    }

    private Item stored(long position) {
        Kept kept = requireNonNull(records.get(position));
        return new Item(position, position + kept.bytes.length + 1, kept.kind, kept.key, new Decoder(kept.bytes));
    }

    @Override
    public boolean scan(long from, Predicate<Item> visitor) {
        if (from != 0 && from != end && !records.containsKey(from)) {
            return false;
        }
        for (long position : records.tailMap(from).keySet()) {
            fetchIf(position < evictedEnd, position);
            if (!visitor.test(read(position))) {
                break;
            }
        }
        return true;
    }

    @Override
    public void prefetch(String key) {}

    @Override
    public long end() {
        return end;
    }
}
