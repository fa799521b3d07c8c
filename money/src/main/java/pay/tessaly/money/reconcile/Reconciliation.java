package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * The replicated part of one shard's reconciliation: totals, breaks, late facts, and how far its leader has got. The
 * rows that match never come here one by one.
 */
public final class Reconciliation implements Encodable {
    private final int shard;
    private final Archive archive;
    private final Books books;
    private final Breaks breaks;
    private final Sums atGateway = new Sums();
    private final Sums inLedger = new Sums();
    private long matched;
    private long advances;
    private int lateFacts;
    private byte[] progress = new byte[0];

    public Reconciliation(int shard, Archive archive, Books books) {
        this.shard = shard;
        this.archive = archive;
        this.books = books;
        breaks = new Breaks(shard, archive, books);
        if (books instanceof PayoutBooks payouts) {
            payouts.shard().findForgottenPayoutsWith(new ForgottenPayouts(breaks)::breakOf);
        }
    }

    public Reply apply(ReconcileCommand command, long nowMs) {
        return switch (command) {
            case ReconcileCommand.Advance advance -> advance(advance, nowMs);
            case ReconcileCommand.TakeBack(Movement fact, OperationRef parent) -> book(fact, parent, nowMs);
            case ReconcileCommand.Resolve(int number, Break.Resolution how, String note) ->
                breaks.resolve(number, how, note, nowMs);
        };
    }

    private Reply advance(ReconcileCommand.Advance advance, long nowMs) {
        matched += advance.matched();
        atGateway.add(advance.matchedSums());
        inLedger.add(advance.matchedSums());
        for (Difference found : advance.found()) {
            count(found.atGateway(), atGateway);
            count(found.inLedger(), inLedger);
            breaks.raise(found, inLedger, nowMs);
        }
        progress = advance.progress();
        advances++;
        return Verdict.OK;
    }

    private static void count(@Nullable Movement side, Sums sums) {
        if (side != null) {
            sums.add(side.currency(), side.net());
        }
    }

    /**
     * The fact's record makes this happen once, and is matched against the feed like any other operation. A fact that
     * doesn't fit now is dropped here: the feed has it too, and its row waits or becomes a break.
     */
    private Reply book(Movement fact, OperationRef parent, long nowMs) {
        if (archive.find(LateFact.key(fact.id())) == null && books.fit(fact, parent) == Books.Fit.NOW) {
            boolean ofPayout = parent.kind() == OperationRef.Kind.PAYOUT;
            Booked booked = new Booked(fact, ofPayout ? "" : parent.owner(), ofPayout ? parent.owner() : parent.part());
            long excess = books.book(fact, parent, nowMs);
            lateFacts++;
            long position = archive.append(
                    Stored.LATE_FACT, LateFact.key(fact.id()), new LateFact(shard, lateFacts, booked, nowMs));
            archive.append(Stored.LATE_FACT_INDEX, numberKey(lateFacts), out -> out.number(position));
            if (excess > 0) {
                Movement part = new Movement(fact.id(), fact.type(), fact.currency(), excess, fact.parent());
                // The totals get the whole fact when its row matches, so the excess isn't counted apart.
                breaks.add(
                        new Difference(
                                Difference.Cause.OVER_REFUNDED, part, null, "", booked.checkout(), booked.seller()),
                        new Sums(),
                        nowMs);
            }
        }
        return Verdict.OK;
    }

    /** Oldest first. */
    public List<LateFact> lateFacts(int afterNumber, int limit) {
        return IntStream.rangeClosed(afterNumber + 1, lateFacts)
                .limit(limit)
                .mapToObj(number ->
                        requireNonNull(archive.find(numberKey(number))).value().number())
                .map(position -> LateFact.read(archive.read(position).value()))
                .toList();
    }

    private static String numberKey(int number) {
        return "!fact:" + number;
    }

    public Books books() {
        return books;
    }

    public Breaks breaks() {
        return breaks;
    }

    /** The net of the gateway's rows that are matched or booked as breaks. */
    public Sums atGateway() {
        return atGateway;
    }

    /** The net of the shard's own operations that are, with the breaks' entries. */
    public Sums inLedger() {
        return inLedger;
    }

    public long matched() {
        return matched;
    }

    /** How many {@link ReconcileCommand.Advance}s are applied. */
    public long advances() {
        return advances;
    }

    /** What the last of them saved, or nothing. */
    public Decoder progress() {
        return new Decoder(progress);
    }

    @Override
    public void write(Encoder out) {
        breaks.write(out);
        atGateway.write(out);
        inLedger.write(out);
        out.number(matched).number(advances).number(lateFacts).bytes(progress);
    }

    public void load(Decoder in) {
        breaks.load(in);
        atGateway.add(Sums.read(in));
        inLedger.add(Sums.read(in));
        matched = in.number();
        advances = in.number();
        lateFacts = in.count();
        progress = in.bytes();
    }
}
