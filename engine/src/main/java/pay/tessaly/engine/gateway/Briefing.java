package pay.tessaly.engine.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * What a leader that steps down tells the next about calls in doubt, so that their proofs don't start again. It may be
 * lost, which costs time, or leaves a call that is rejected to an operator.
 *
 * <p>A note is true for as long as nobody sends a copy. Its sender never will again. Every term as leader starts with an
 * entry of its own, so if the receiver's started right after {@code lastEntry}, nobody led in between. And the receiver
 * takes no proof for a call that it has sent itself. A note that is slow to arrive only lengthens the wait.
 *
 * <p>A copy that is under way when the term ends gets a mark. Each leader passes on the marks that it still waits to hear of, and
 * a {@link Refusal} strikes one off, however often the shard has changed hands by then.
 *
 * @param lastEntry the last entry of the sender's term as leader that it saw committed. Across a split it is a negative number that stands for that split
 */
public record Briefing(long lastEntry, List<Note> notes) implements Encodable {
    /** The rest start their proofs again. */
    static final int MAX_NOTES = 10_000;

    /** What is known of a call's copies. */
    public enum Copies {
        MAY_HAVE_RUN,
        /** None that this cluster sent has run. */
        NONE_OF_OURS,
        /** Nobody's has run, and the gateway is rejecting them.  */
        ALL_REJECTED,
        /** Nobody's has run: none was sent, or the gateway was too busy for each.  */
        NONE,
        /** Nobody's has run, unless it is one of those that the note marks.  */
        ONLY_MARKED,
        /** Its only copy was unanswered when its sender's term ended, and that node will pass the answer on. Since V0_5. */
        FIRST_UNDER_WAY;

        /** That stays true whatever the receiver has sent since. */
        boolean rulesOutAll() {
            return this == ALL_REJECTED || this == NONE;
        }

        private static final List<Copies> ALL = List.of(values());
    }

    /**
     * @param ending what proof will make of the call, if sending has stopped
     * @param provableInMs when an empty look-up is that proof
     * @param marks of the copies whose answers are awaited
     */
    public record Note(
            OperationRef ref, Copies copies, Outcome.@Nullable Result ending, long provableInMs, List<Long> marks) {
        private static final List<Outcome.Result> RESULTS = List.of(Outcome.Result.values());

        Note(OperationRef ref, Copies copies, Outcome.@Nullable Result ending, long provableInMs) {
            this(ref, copies, ending, provableInMs, List.of());
        }

        static Note awaiting(OperationRef ref, List<Long> marks) {
            return new Note(ref, marks.isEmpty() ? Copies.NONE : Copies.ONLY_MARKED, null, 0, marks);
        }

        private void write(Encoder out) {
            ref.write(out);
            out.choice(copies);
            if (copies == Copies.ONLY_MARKED) {
                out.list(marks, (mark, to) -> to.number(mark));
                return;
            }
            out.flag(ending != null);
            if (ending != null) {
                out.choice(ending).number(provableInMs);
            }
        }

        private static Note read(Decoder in) {
            OperationRef ref = OperationRef.read(in);
            Copies copies = in.choice(Copies.ALL);
            if (copies == Copies.ONLY_MARKED) {
                return awaiting(ref, in.list(Decoder::number));
            }
            return in.flag() ? new Note(ref, copies, in.choice(RESULTS), in.number()) : new Note(ref, copies, null, 0);
        }
    }

    /** The gateway has rejected the marked copy, or was too busy for it. That is true for ever, so any leader may take it.  */
    public record Refusal(OperationRef ref, long mark) implements Encodable {
        @Override
        public void write(Encoder out) {
            ref.write(out);
            out.number(mark);
        }

        public static Refusal read(Decoder in) {
            return new Refusal(OperationRef.read(in), in.number());
        }
    }

    @Override
    public void write(Encoder out) {
        out.number(lastEntry).list(notes, Note::write);
    }

    public static Briefing read(Decoder in) {
        return new Briefing(in.number(), in.list(Note::read));
    }
}
