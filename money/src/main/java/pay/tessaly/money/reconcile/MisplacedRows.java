package pay.tessaly.money.reconcile;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Misplaced;

/** The fees and bank transfers that a shard booked before V0_5. Their entries name no gateway, but their records' keys do. */
public record MisplacedRows(Reconciliation state) {
    private static final int FACTS_PER_PAGE = 1000;

    /** Gives a list of {@link Misplaced}, and then the number to go on after, or 0 at the end. */
    public Encodable page(int after) {
        int last = Math.min(state.lateFactCount(), after + FACTS_PER_PAGE);
        List<Misplaced> found = new ArrayList<>();
        boolean isOver = last == state.lateFactCount();
        for (int number = after + 1; number <= last; number++) {
            ShardHistory.Item record = state.lateFact(number);
            Booked row = LateFact.read(record.value()).booked();
            int place = LateFact.gatewayIn(record.key());
            isOver |= row.gateway().isRecorded();
            if (place > 0 && !row.gateway().isRecorded()) {
                found.add(Misplaced.of(place, row.currency(), row.movement().net()));
            }
        }
        int next = isOver ? 0 : last;
        return out -> out.list(Misplaced.sum(found.stream()), Misplaced::write).number(next);
    }
}
