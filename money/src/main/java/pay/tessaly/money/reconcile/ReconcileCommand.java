package pay.tessaly.money.reconcile;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.checkout.Correction;
import pay.tessaly.money.checkout.Restoration;
import pay.tessaly.money.checkout.RestorationCommand.BookRefund;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.saga.OperationRef;

/** Everything that can change a shard's {@link Reconciliation}. */
public sealed interface ReconcileCommand extends Encodable {
    /**
     * What the leader has found since its last such command. Findings commit together with the progress that leaves
     * them behind, so each is booked once. Only the leader proposes it, so it is never resent.
     */
    record Advance(long matched, Sums matchedSums, List<Difference> found, byte[] progress)
            implements ReconcileCommand {}

    /** A late fact about one of the shard's operations, from a callback or from the feed. */
    record TakeBack(Movement fact, OperationRef parent) implements ReconcileCommand {}

    /** Like {@link TakeBack}, and {@link FailureRows notes} the row. Since V0_6. */
    record TakeFailureRow(Movement failure, OperationRef parent, long seq) implements ReconcileCommand {}

    /**
     * @param keyName empty until every node runs V0_3
     * @param version the break's, as its caller saw it, or 0 for any. It is 0 until every node runs V0_4
     */
    record Resolve(int number, String keyName, Break.Resolution how, String note, int version)
            implements ReconcileCommand {
        public Resolve(int number, Break.Resolution how, String note) {
            this(number, "", how, note, 0);
        }
    }

    /** A gateway's fee or a bank transfer, from the feed. Its gateway's number is 0 below V0_4. */
    record BookRow(Movement row, int gateway) implements ReconcileCommand {
        public BookRow(Movement row) {
            this(row, 0);
        }
    }

    /**
     * @param type one of the three unknown ones, which says where the row's money went
     * @param currency with the amount, it replaces the row's. It is empty for the row's own, and until every node runs V0_4
     */
    record ResolveUnknown(
            int number,
            String keyName,
            Break.Resolution how,
            String note,
            Movement.Type type,
            String currency,
            long amount)
            implements ReconcileCommand {}

    /** Since V0_4, and only from a checkout shard's leader. */
    record Correct(Correction correction) implements ReconcileCommand {}

    /** This version's resolution was taken back in the shard's copy of another's break. Since V0_4, and only from the leader. */
    record PostAgain(Break resolved) implements ReconcileCommand {}

    /** The leader has proposed all that mends the bookings of earlier releases. Since V0_4. */
    record Mended() implements ReconcileCommand {}

    /** The whole record of a checkout that is {@link Restoration in doubt}. Only the leader proposes it, since V0_4. */
    record Reinstate(String checkout, List<Trace> traces, List<BookRefund> refunds, List<TakeBack> lateFacts)
            implements ReconcileCommand {}

    /** The shard's cluster was restored. Only the leader proposes it, since V0_4. */
    record StartSeries(int series) implements ReconcileCommand {}

    /**
     * A shard has booked this failure, and tells the checkout shard of its id. Since V0_4.
     *
     * @param failure its parent is its gateway's name, as in a row that names no owner
     */
    record FailedElsewhere(Movement failure) implements ReconcileCommand {}

    /**
     * The failures among this many of the shard's late facts have been told, and those that have waited for a restored saga get their events.
     * Only the leader proposes it, since V0_4, and not before a restored cluster is resumed.
     */
    record Told(int lateFacts) implements ReconcileCommand {
        /** The failures that it adds are all among this many last ones. */
        public static final int FACTS_AT_ONCE = 200;
    }

    /** Pairs an unknown row that was resolved before V0_4 with its failure. Only the leader proposes it, since V0_4. */
    record PairResolved(int number) implements ReconcileCommand {}

    /** See {@link TickedRows}. Only the leader proposes it, since V0_5. */
    record TickRows(List<TickedRows.Tick> ticks) implements ReconcileCommand {}

    /** See {@link BreakIndex#tellGatewaysApart}. Only the leader proposes it, since V0_6. */
    record TellGatewaysApart(int founded) implements ReconcileCommand {}

    /** It replaces the gateway's last one. */
    record SavePosition(int gateway, Position position) implements ReconcileCommand {}

    /**
     * The feed had these rows before this commit, so none of them can show that a later commit was lost. It has no sums, and is far smaller
     * than an {@link Advance}, which a busy shard saves only every few seconds. Since V0_7.
     */
    record SaveSeen(int gateway, Position position) implements ReconcileCommand {}

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Advance(long matched, Sums matchedSums, List<Difference> found, byte[] progress) -> {
                matchedSums.write(out.number(0).number(matched));
                out.list(found, Difference::write).bytes(progress);
            }
            case TakeBack(Movement fact, OperationRef parent) -> {
                fact.write(out.number(1));
                parent.write(out);
            }
            case Resolve(int number, String keyName, Break.Resolution how, String note, int version) -> {
                Break.writeKeyName(keyName, out.number(version == 0 ? 2 : 6).number(number))
                        .choice(how)
                        .text(note);
                if (version != 0) {
                    out.number(version);
                }
            }
            case Correct(Correction correction) -> correction.write(out.number(30));
            case StartSeries(int series) -> out.number(81).number(series);
            case PostAgain(Break resolved) -> resolved.write(out.number(33));
            case TickRows(List<TickedRows.Tick> ticks) -> out.number(37).list(ticks, TickedRows.Tick::write);
            case TellGatewaysApart(int founded) -> out.number(40).number(founded);
            case TakeFailureRow(Movement failure, OperationRef parent, long seq) -> {
                failure.write(out.number(44));
                parent.write(out);
                out.number(seq);
            }
            case Mended() -> out.number(31);
            case FailedElsewhere(Movement failure) -> failure.write(out.number(34));
            case Told(int lateFacts) -> out.number(35).number(lateFacts);
            case PairResolved(int number) -> out.number(36).number(number);
            case BookRow(Movement row, int gateway) ->
                row.write(gateway == 0 ? out.number(3) : out.number(32).number(gateway));
            case ResolveUnknown asked -> {
                Break.writeKeyName(
                                asked.keyName,
                                out.number(asked.currency.isEmpty() ? 4 : 7).number(asked.number))
                        .choice(asked.how)
                        .text(asked.note)
                        .choice(asked.type);
                if (!asked.currency.isEmpty()) {
                    out.text(asked.currency).number(asked.amount);
                }
            }
            case Reinstate(String checkout, List<Trace> traces, List<BookRefund> refunds, List<TakeBack> lateFacts) ->
                out.number(80)
                        .text(checkout)
                        .list(traces, Trace::write)
                        .list(refunds, BookRefund::writeFields)
                        .list(lateFacts, TakeBack::write);
            case SavePosition(int gateway, Position position) ->
                position.write(out.number(5).number(gateway));
            case SaveSeen(int gateway, Position position) ->
                position.write(out.number(45).number(gateway));
        }
    }

    static ReconcileCommand read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new Advance(in.number(), Sums.read(in), in.list(Difference::read), in.bytes());
            case 1 -> new TakeBack(Movement.read(in), OperationRef.read(in));
            case 2, 6 ->
                new Resolve(
                        in.count(),
                        Break.readKeyName(in),
                        in.choice(Break.Resolution.ALL),
                        in.text(),
                        tag == 2 ? 0 : in.count());
            case 3 -> new BookRow(Movement.read(in));
            case 4, 7 ->
                new ResolveUnknown(
                        in.count(),
                        Break.readKeyName(in),
                        in.choice(Break.Resolution.ALL),
                        in.text(),
                        in.choice(Movement.Type.ALL),
                        tag == 4 ? "" : in.text(),
                        tag == 4 ? 0 : in.number());
            case 5 -> new SavePosition(in.count(), Position.read(in));
            case 45 -> new SaveSeen(in.count(), Position.read(in));
            case 30 -> new Correct(Correction.read(in));
            case 32 -> {
                int gateway = in.count();
                yield new BookRow(Movement.read(in), gateway);
            }
            case 33 -> new PostAgain(Break.read(in));
            case 40 -> new TellGatewaysApart(in.count());
            case 44 -> new TakeFailureRow(Movement.read(in), OperationRef.read(in), in.number());
            case 31 -> new Mended();
            case 34 -> new FailedElsewhere(Movement.read(in));
            case 35 -> new Told(in.count());
            case 36 -> new PairResolved(in.count());
            case 37 -> new TickRows(in.list(TickedRows.Tick::read));
            case 81 -> new StartSeries(in.count());
            case 80 ->
                new Reinstate(in.text(), in.list(Trace::read), in.list(BookRefund::read), in.list(from ->
                        (TakeBack) read(from)));
            default -> throw MalformedException.unknown("reconciliation command", tag);
        };
    }
}
