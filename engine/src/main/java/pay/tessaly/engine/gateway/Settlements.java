package pay.tessaly.engine.gateway;

import java.util.Iterator;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.reconcile.Movement;

/** One gateway's own record of the money that it moved, as one reactor sees it. Rows count from 1 and never change. */
public interface Settlements {
    record Row(long seq, Movement movement, String reference) implements Encodable {
        @Override
        public void write(Encoder out) {
            movement.write(out.number(seq));
            out.text(reference);
        }

        /** What names a feed that starts with this row. It is never empty, which stands for a feed with no row. */
        public String mark() {
            return movement.id().isEmpty() ? movement.detail() : movement.id();
        }

        public static Row read(Decoder in) {
            return new Row(in.number(), Movement.read(in), in.text());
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
     * Reads the rows after a position; fewer than the limit means the end. It answers once, later, on the reactor, with
     * the rows or with why there are none. The rows can be taken on any thread, which may throw {@link MalformedException}
     * or {@link Unfinished}.
     */
    void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed);

    /**
     * Asks for the reference of a row's operation, which is empty if the gateway shows none. It answers once, on the reactor.
     *
     * @param failed is run if asking again may help
     */
    default void readReference(String operation, Consumer<String> then, Runnable failed) {
        then.accept("");
    }
}
