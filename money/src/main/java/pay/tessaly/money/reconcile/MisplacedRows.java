package pay.tessaly.money.reconcile;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Misplaced;

/** The rows without an owner that a shard booked before V0_5. Their entries name no gateway, but since V0_4 a fee's or transfer's key does. */
public record MisplacedRows(Reconciliation state) {
    private static final int FACTS_PER_PAGE = 1000;

    /** One whose gateway only the feeds can tell, and what it has added to the clearing account. */
    public record Unplaced(long fingerprint, String currency, long net) {
        static Unplaced of(Movement row) {
            return new Unplaced(
                    (row.type().isUnknown() ? row.as(Movement.Type.UNKNOWN) : row).fingerprint(),
                    row.currency(),
                    row.net());
        }

        void write(Encoder out) {
            out.fixed64(fingerprint).text(currency).number(net);
        }

        public static Unplaced read(Decoder in) {
            return new Unplaced(in.fixed64(), in.text(), in.number());
        }
    }

    /** Gives a list of {@link Misplaced}, one of {@link Unplaced}, and then the number to go on after, or 0 at the end. */
    public Encodable page(int after) {
        int last = after + FACTS_PER_PAGE;
        List<Misplaced> found = new ArrayList<>();
        List<Unplaced> unplaced = new ArrayList<>();
        for (int number = after + 1; number <= Math.min(last, state.lateFactCount()); number++) {
            ShardHistory.Item record = state.lateFact(number);
            LateFact fact = LateFact.read(record.value());
            Booked row = fact.booked();
            int place = LateFact.gatewayIn(record.key());
            if (place > 0 && !row.gateway().isRecorded()) {
                found.add(Misplaced.of(place, row.currency(), row.movement().net()));
            } else if (row.type().isStandalone() && record.key().equals(fact.plainKey())) {
                unplaced.add(Unplaced.of(row.movement()));
            }
        }
        for (int number = after + 1; number <= Math.min(last, state.breaks().count()); number++) {
            Break opened = state.breaks().find(number);
            if (opened != null && state.breaks().isOpenedHere(opened) && isUnplaced(opened.difference())) {
                unplaced.add(Unplaced.of(opened.difference().either()));
            }
        }
        int next = last >= Math.max(state.lateFactCount(), state.breaks().count()) ? 0 : last;
        return out -> out.list(Misplaced.sum(found.stream()), Misplaced::write)
                .list(unplaced, Unplaced::write)
                .number(next);
    }

    private static boolean isUnplaced(Difference row) {
        return row.owner().isEmpty()
                && !row.gateway().isRecorded()
                && row.inLedger() == null
                && !row.amounts().isEmpty();
    }
}
