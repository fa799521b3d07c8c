package pay.tessaly.engine.gateway;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ByteHash;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.base.Text;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.saga.GatewayNumber;

/** One gateway's own record of the money that it moved, as one reactor sees it. Rows count from 1 and never change. */
public interface Settlements {
    /** It is kept in its binary form, in which it travels to its shard. So a row that matches is never made into strings. */
    final class Row implements Encodable {
        /** It is no row's seq. */
        private static final int FIELDS_FOLLOW = 0;

        private static final int FOREIGN_TYPE = 1;
        private static final int GATEWAY = 2;

        /** Beside its ids and its reference. */
        private static final int USUAL_OTHER_BYTES = 20;

        private final long seq;
        private final Movement.Type type;
        private final long fingerprint;
        private final byte[] form;
        private final int referenceAt;
        private final int size;

        /** One that is understood. */
        Row(long seq, Text id, Movement.Type type, String currency, long amount, Text parent, Text reference) {
            Encoder start = new Encoder(USUAL_OTHER_BYTES + id.length() + parent.length() + reference.length());
            Movement.write(id, type, currency, amount, parent, start.number(seq));
            this(seq, type, Movement.fingerprint(id, type, currency, amount), start, reference);
        }

        public Row(long seq, Movement movement, String reference, boolean isOfForeignType, GatewayNumber gateway) {
            Encoder start = new Encoder();
            if (isOfForeignType || gateway.isRecorded() || seq == FIELDS_FOLLOW) {
                TaggedFields.write(start.number(FIELDS_FOLLOW))
                        .flag(FOREIGN_TYPE, isOfForeignType)
                        .number(GATEWAY, gateway.number())
                        .end();
            }
            movement.write(start.number(seq));
            this(seq, movement.type(), movement.fingerprint(), start, Text.of(reference));
        }

        private Row(long seq, Movement.Type type, long fingerprint, Encoder start, Text reference) {
            this.seq = seq;
            this.type = type;
            this.fingerprint = fingerprint;
            referenceAt = start.size();
            reference.write(start);
            form = start.array();
            size = start.size();
        }

        public Row(long seq, Movement movement, String reference) {
            this(seq, movement, reference, false);
        }

        public Row(long seq, Movement movement, String reference, boolean isOfForeignType) {
            this(seq, movement, reference, isOfForeignType, GatewayNumber.BY_HASH);
        }

        public Row with(Movement other, GatewayNumber at) {
            return new Row(seq, other, reference(), isOfForeignType(), at);
        }

        public long seq() {
            return seq;
        }

        public Movement.Type type() {
            return type;
        }

        public long fingerprint() {
            return fingerprint;
        }

        public Movement movement() {
            return Movement.read(movementIn(formFrom(0)));
        }

        public Text id() {
            return movementIn(formFrom(0)).slice();
        }

        public void addNetTo(Sums sums) {
            Movement.addNet(movementIn(formFrom(0)), sums);
        }

        public String reference() {
            return referenceText().toString();
        }

        public Text referenceText() {
            return formFrom(referenceAt).slice();
        }

        /** Whether all that is wrong with it is that the protocol lacks its type. Nodes pass that on since V0_5. */
        public boolean isOfForeignType() {
            return readFields(formFrom(0)).flag(FOREIGN_TYPE);
        }

        /** Set by the shard that has it wait, if its reference's owner hashes to another. */
        public GatewayNumber gateway() {
            return GatewayNumber.of(readFields(formFrom(0)).count(GATEWAY));
        }

        /** Of its binary form, in bytes. */
        public int size() {
            return size;
        }

        private Decoder formFrom(int offset) {
            return new Decoder(form, offset, size);
        }

        @Override
        public void write(Encoder out) {
            out.raw(form, 0, size);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Row that && Arrays.equals(form, 0, size, that.form, 0, that.size);
        }

        @Override
        public int hashCode() {
            return (int) ByteHash.of(new Text(form, 0, size), 0);
        }

        @Override
        public String toString() {
            return "Row" + List.of(seq, movement(), reference(), isOfForeignType(), gateway());
        }

        /** What names a feed that starts with this row. It is never empty, which stands for a feed with no row. */
        public String mark() {
            Movement movement = movement();
            return movement.id().isEmpty() ? movement.detail() : FeedRows.shown(movement.id());
        }

        /** Moves on to the binary form of its movement. */
        public static Decoder movementIn(Decoder row) {
            readFields(row);
            row.number();
            return row;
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

    /** How far the {@link Watermark} of its latest answer was behind, or 0 if that had none. The feed may lack rows for so long. */
    default long lagMs() {
        return 0;
    }

    /**
     * Asks for the reference of a row's operation, which is empty if the gateway shows none. It answers once, on the reactor.
     *
     * @param failed is run if asking again may help
     */
    default void readReference(String operation, Consumer<String> then, Runnable failed) {
        readOperation(operation, found -> then.accept(found == null ? "" : found.reference()), failed);
    }

    /** The same for the whole operation, which is null if the gateway shows none. */
    default void readOperation(String operation, Consumer<@Nullable GatewayOperation> then, Runnable failed) {
        then.accept(null);
    }

    /** While this holds, a request for rows that isn't answered at once is sent again. It replaces the last such condition. */
    default void hurryWhile(BooleanSupplier isAwaited) {}
}
