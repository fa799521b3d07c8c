package pay.tessaly.engine.query;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.leader.Inspector;

/** What an {@link Inspector} answers. A list's answer is how many there are in all, then the first {@code limit}. */
public sealed interface InspectionQuery extends Encodable {
    /** @param redrive ends the pauses of its open calls. That commits nothing, so a read can do it */
    record One(String id, boolean redrive) implements InspectionQuery {
        @Override
        public int limit() {
            return 1;
        }
    }

    /**
     * Which of the stuck are wanted.
     *
     * @param needsOperator only those with a call that nothing can prove. Since V0_7
     */
    record Wanted(long forMs, int limit, WaitRank after, boolean needsOperator) {
        private static final int NEEDS_OPERATOR = 10;

        /** A first page keeps release 0.2's form. A later one has a tag of its own, since V0_3. */
        private void write(int firstTag, int laterTag, Encoder out) {
            if (needsOperator) {
                out.number(NEEDS_OPERATOR);
            }
            if (after.equals(WaitRank.START)) {
                out.number(firstTag).number(forMs).number(limit);
            } else {
                after.write(out.number(laterTag).number(forMs).number(limit));
            }
        }

        private static Wanted read(Decoder in, boolean isFirstPage, boolean needsOperator) {
            return new Wanted(in.number(), in.count(), isFirstPage ? WaitRank.START : WaitRank.read(in), needsOperator);
        }
    }

    record Stuck(Wanted wanted) implements InspectionQuery {
        @Override
        public int limit() {
            return wanted.limit;
        }
    }

    record StuckTransfers(Wanted wanted) implements InspectionQuery {
        @Override
        public int limit() {
            return wanted.limit;
        }
    }

    record Recent(int limit) implements InspectionQuery {}

    /** Gives those of a checkout's operations, by the gateway's ids, that failed after succeeding. Since V0_4. */
    record FailedLate(String id, List<String> operations) implements InspectionQuery {
        @Override
        public int limit() {
            return operations.size();
        }
    }

    /** Gives the ids of the checkouts with a call that the gateway keeps pending under this id. Since V0_4. */
    record PendingAs(String operation) implements InspectionQuery {
        @Override
        public int limit() {
            return 1;
        }
    }

    /** Gives a {@link pay.tessaly.money.checkout.RefundPreview} of each leg that is sold. Since V0_7. */
    record PreviewRefunds(String id, long amount) implements InspectionQuery {
        @Override
        public int limit() {
            return 1;
        }
    }

    /** Gives a list of parked checkouts, and then what {@link pay.tessaly.money.saga.ParkedSagas#visitBefore} returns. Since V0_7. */
    record Parked(long before, int limit) implements InspectionQuery {}

    /**
     * Gives a list of waiting checkouts, and then the first two fields of the next query. They are 0 at the start and at the end. Since V0_8.
     *
     * @param before a rank if it is negative, and otherwise a position
     * @param startEnd where the history ended when the walk by positions began
     */
    record Waiting(long before, long startEnd, int limit) implements InspectionQuery {}

    int limit();

    @Override
    default void write(Encoder out) {
        switch (this) {
            case One(String id, boolean redrive) -> out.number(0).text(id).flag(redrive);
            case Stuck(Wanted wanted) -> wanted.write(1, 4, out);
            case StuckTransfers(Wanted wanted) -> wanted.write(3, 5, out);
            case Recent(int limit) -> out.number(2).number(limit);
            case PreviewRefunds(String id, long amount) ->
                out.number(8).text(id).number(amount);
            case Parked(long before, int limit) -> out.number(9).number(before).number(limit);
            case Waiting(long before, long startEnd, int limit) ->
                out.number(11).number(before).number(startEnd).number(limit);
            case PendingAs(String operation) -> out.number(7).text(operation);
            case FailedLate(String id, List<String> operations) ->
                out.number(6).text(id).list(operations, (each, to) -> to.text(each));
        }
    }

    static InspectionQuery read(Decoder in) {
        boolean needsOperator = in.skipIf(Wanted.NEEDS_OPERATOR);
        int tag = in.count();
        return switch (tag) {
            case 0 -> new One(in.text(), in.flag());
            case 1, 4 -> new Stuck(Wanted.read(in, tag == 1, needsOperator));
            case 2 -> new Recent(in.count());
            case 3, 5 -> new StuckTransfers(Wanted.read(in, tag == 3, needsOperator));
            case 6 -> new FailedLate(in.text(), in.list(Decoder::text));
            case 7 -> new PendingAs(in.text());
            case 8 -> new PreviewRefunds(in.text(), in.number());
            case 9 -> new Parked(in.number(), in.count());
            case 11 -> new Waiting(in.number(), in.number(), in.count());
            default -> throw MalformedException.unknown("inspection", tag);
        };
    }
}
