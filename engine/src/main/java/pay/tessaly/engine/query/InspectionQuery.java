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

    record Stuck(long forMs, int limit, WaitRank after) implements InspectionQuery {}

    record StuckTransfers(long forMs, int limit, WaitRank after) implements InspectionQuery {}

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

    int limit();

    @Override
    default void write(Encoder out) {
        switch (this) {
            case One(String id, boolean redrive) -> out.number(0).text(id).flag(redrive);
            case Stuck(long forMs, int limit, WaitRank after) -> writePage(1, 4, forMs, limit, after, out);
            case StuckTransfers(long forMs, int limit, WaitRank after) -> writePage(3, 5, forMs, limit, after, out);
            case Recent(int limit) -> out.number(2).number(limit);
            case PreviewRefunds(String id, long amount) ->
                out.number(8).text(id).number(amount);
            case Parked(long before, int limit) -> out.number(9).number(before).number(limit);
            case PendingAs(String operation) -> out.number(7).text(operation);
            case FailedLate(String id, List<String> operations) ->
                out.number(6).text(id).list(operations, (each, to) -> to.text(each));
        }
    }

    /** A first page keeps release 0.2's form. A later one has a tag of its own, since V0_3. */
    private static void writePage(int firstTag, int laterTag, long forMs, int limit, WaitRank after, Encoder out) {
        if (after.equals(WaitRank.START)) {
            out.number(firstTag).number(forMs).number(limit);
        } else {
            after.write(out.number(laterTag).number(forMs).number(limit));
        }
    }

    static InspectionQuery read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new One(in.text(), in.flag());
            case 1 -> new Stuck(in.number(), in.count(), WaitRank.START);
            case 2 -> new Recent(in.count());
            case 3 -> new StuckTransfers(in.number(), in.count(), WaitRank.START);
            case 4 -> new Stuck(in.number(), in.count(), WaitRank.read(in));
            case 5 -> new StuckTransfers(in.number(), in.count(), WaitRank.read(in));
            case 6 -> new FailedLate(in.text(), in.list(Decoder::text));
            case 7 -> new PendingAs(in.text());
            case 8 -> new PreviewRefunds(in.text(), in.number());
            case 9 -> new Parked(in.number(), in.count());
            default -> throw MalformedException.unknown("inspection", tag);
        };
    }
}
