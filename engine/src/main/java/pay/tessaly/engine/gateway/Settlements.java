package pay.tessaly.engine.gateway;

import java.util.Iterator;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.GatewayNumber;

/** One gateway's own record of the money that it moved, as one reactor sees it. Rows count from 1 and never change. */
public interface Settlements {
    /**
     * @param isOfForeignType whether all that is wrong with it is that the protocol lacks its type. Nodes pass that on since V0_5
     * @param gateway set by the shard that has it wait, if its reference's owner hashes to another
     */
    record Row(long seq, Movement movement, String reference, boolean isOfForeignType, GatewayNumber gateway)
            implements Encodable {
        /** It is no row's seq. */
        private static final int FIELDS_FOLLOW = 0;

        private static final int FOREIGN_TYPE = 1;
        private static final int GATEWAY = 2;

        public Row(long seq, Movement movement, String reference) {
            this(seq, movement, reference, false);
        }

        public Row(long seq, Movement movement, String reference, boolean isOfForeignType) {
            this(seq, movement, reference, isOfForeignType, GatewayNumber.BY_HASH);
        }

        public Row with(Movement other, GatewayNumber at) {
            return new Row(seq, other, reference, isOfForeignType, at);
        }

        @Override
        public void write(Encoder out) {
            if (isOfForeignType || gateway.isRecorded()) {
                TaggedFields.write(out.number(FIELDS_FOLLOW))
                        .flag(FOREIGN_TYPE, isOfForeignType)
                        .number(GATEWAY, gateway.number())
                        .end();
            }
            movement.write(out.number(seq));
            out.text(reference);
        }

        /** What names a feed that starts with this row. It is never empty, which stands for a feed with no row. */
        public String mark() {
            return movement.id().isEmpty() ? movement.detail() : FeedRows.shown(movement.id());
        }

        /** Reads no further than it needs. */
        public static Movement movementIn(Decoder row) {
            readFields(row);
            row.number();
            return Movement.read(row);
        }

        private static TaggedFields readFields(Decoder in) {
            return in.skipIf(FIELDS_FOLLOW) ? TaggedFields.read(in, GATEWAY) : TaggedFields.NONE;
        }

        public static Row read(Decoder in) {
            TaggedFields fields = readFields(in);
            return new Row(
                    in.number(),
                    Movement.read(in),
                    in.text(),
                    fields.flag(FOREIGN_TYPE),
                    GatewayNumber.of(fields.count(GATEWAY)));
        }
    }

    /** Comes after the last row of a page whose rest couldn't be read. Those rows are right, but the feed doesn't end with them. */
    final class Unfinished extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Unfinished(String why) {
            super(why);
        }
    }

    /**
     * Reads the rows after a position; fewer than the limit means that the gateway showed its end. It answers once, later, on the reactor, with
     * the rows or with why there are none. The rows can be taken on any thread, which may throw {@link MalformedException}
     * or {@link Unfinished}.
     */
    void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed);

    /**
     * Like {@link #read}, but with one request. The rows may stop early, and the last may be wrong, so they serve only a caller that
     * checks them in another way. Taking them throws nothing.
     */
    default void peek(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        read(afterSeq, limit, then, failed);
    }

    /** Asks for one row alone, and says whether the answer has anything but the header. It answers once, on the reactor. */
    default void probe(long seq, Consumer<Boolean> then, Consumer<String> failed) {
        peek(seq - 1, 1, rows -> then.accept(rows.hasNext()), failed);
    }

    /**
     * Asks for the reference of a row's operation, which is empty if the gateway shows none. It answers once, on the reactor.
     *
     * @param failed is run if asking again may help
     */
    default void readReference(String operation, Consumer<String> then, Runnable failed) {
        then.accept("");
    }
}
