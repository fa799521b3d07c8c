package pay.tessaly.money.saga;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.Text;

/**
 * Where a saga's steps are kept, and their binary forms. Each is one word, which points at the gateway's id in the bytes that it
 * was read from. So reading and writing them makes no object for a step. {@link Step} has the rules.
 */
public final class Steps {
    // The states, by their stored numbers.
    static final int UNUSED = 0;
    static final int OPEN = 1;
    static final int SUCCEEDED = 2;
    static final int DECLINED = 3;

    /** Nothing is left for it to move. */
    static final int WAIVED = 4;

    // The places in a step's extras. Nearly every step has 0 in all, so they are allocated only when needed.
    static final int DELAY_MS = 0;
    static final int WITHHELD = 1;
    static final int WITHHELD_NEXT = 2;
    static final int DECLINE_CODE = 3;
    static final int WAS_DONE = 4;
    private static final int EXTRAS = 5;

    // From the lowest bit up, a word has the state, the attempt and the place of the operation's id.
    private static final int ATTEMPT_SHIFT = 3;
    private static final int STATE_MASK = (1 << ATTEMPT_SHIFT) - 1;
    private static final int FIRST_OPEN = (1 << ATTEMPT_SHIFT) | OPEN;
    private static final int FIRST_SUCCEEDED = (1 << ATTEMPT_SHIFT) | SUCCEEDED;

    // Marks in the binary forms. The first stands in place of an id's length, and the others come where a state could.
    private static final int NOT_PLAIN = 0;
    private static final int JUST_OPENED = 90;
    private static final int REST_BLANK = 91;
    private static final int WITHHELD_FOLLOWS = 100;
    private static final int DONE_BEFORE = 120;

    private final long[] words;

    /** A step's time is kept as its delay from this. */
    final long usualSinceMs;

    private long @Nullable [] extras;

    /** A text's place is 0 if it is empty, above 0 if it is here, and below if it is in {@link #added}. */
    private byte[] stored = Text.EMPTY.bytes();

    private @Nullable Encoder added;

    public Steps(int count, long usualSinceMs) {
        words = new long[count];
        this.usualSinceMs = usualSinceMs;
    }

    public Step get(int step) {
        return new Step(this, step);
    }

    public boolean anyOpen() {
        for (long word : words) {
            if ((word & STATE_MASK) == OPEN) {
                return true;
            }
        }
        return false;
    }

    int state(int step) {
        return (int) words[step] & STATE_MASK;
    }

    int attempt(int step) {
        return (int) words[step] >>> ATTEMPT_SHIFT;
    }

    Text operation(int step) {
        return text(placeOfOperation(step));
    }

    private int placeOfOperation(int step) {
        return (int) (words[step] >> Integer.SIZE);
    }

    void set(int step, int state, int attempt) {
        set(step, state, attempt, placeOfOperation(step));
    }

    void set(int step, int state, int attempt, int placeOfOperation) {
        words[step] =
                ((long) placeOfOperation << Integer.SIZE) | Integer.toUnsignedLong((attempt << ATTEMPT_SHIFT) | state);
    }

    long extra(int step, int which) {
        return extras == null ? 0 : extras[EXTRAS * step + which];
    }

    void setExtra(int step, int which, long value) {
        if (extras == null && value != 0) {
            extras = new long[EXTRAS * words.length];
        }
        if (extras != null) {
            extras[EXTRAS * step + which] = value;
        }
    }

    boolean isReduced(int step) {
        return extras != null && (extra(step, WITHHELD) != 0 || extra(step, WITHHELD_NEXT) != 0);
    }

    /** Copies a text, and returns its place. */
    int keep(Text text) {
        if (text.isEmpty()) {
            return 0;
        }
        if (added == null) {
            // The captures' ids mostly come together, and are of one length.
            added = new Encoder((text.length() + 1) * (words.length + 1) / 2);
        }
        int place = ~added.size();
        text.write(added);
        return place;
    }

    Text text(int place) {
        if (place == 0) {
            return Text.EMPTY;
        }
        return place > 0
                ? Text.at(stored, place)
                : Text.at(requireNonNull(added).array(), ~place);
    }

    private void copy(int place, Encoder out) {
        Text.at(place > 0 ? stored : requireNonNull(added).array(), place > 0 ? place : ~place)
                .write(out);
    }

    void write(int step, Encoder out) {
        int state = state(step);
        if (state == DECLINED && extra(step, DECLINE_CODE) != 0) {
            text((int) extra(step, DECLINE_CODE)).write(out.number(Outcome.DECLINE_CODE_FOLLOWS));
        }
        if (extra(step, WAS_DONE) != 0) {
            out.number(DONE_BEFORE);
        }
        if (isReduced(step)) {
            out.number(WITHHELD_FOLLOWS).number(extra(step, WITHHELD)).number(extra(step, WITHHELD_NEXT));
        }
        out.number(state);
        if (state == OPEN) {
            out.number(attempt(step)).number(usualSinceMs + extra(step, DELAY_MS));
        } else if (state != UNUSED) {
            operation(step).write(out.number(attempt(step)));
        }
    }

    private void read(int step, Decoder in) {
        if (in.skipIf(Outcome.DECLINE_CODE_FOLLOWS)) {
            setExtra(step, DECLINE_CODE, keep(in.slice()));
        }
        setExtra(step, WAS_DONE, in.skipIf(DONE_BEFORE) ? 1 : 0);
        if (in.skipIf(WITHHELD_FOLLOWS)) {
            setExtra(step, WITHHELD, in.number());
            setExtra(step, WITHHELD_NEXT, in.number());
        }
        int state = in.count();
        if (state > WAIVED) {
            throw MalformedException.unknown("state of a step", state);
        }
        if (state == OPEN) {
            set(step, state, in.count());
            setExtra(step, DELAY_MS, in.number() - usualSinceMs);
        } else if (state != UNUSED) {
            set(step, state, in.count(), keep(in.slice()));
        }
    }

    /** Each in the form of a single step. */
    public void writeEach(Encoder out) {
        for (int step = 0; step < words.length; step++) {
            write(step, out);
        }
    }

    public static Steps readEach(int count, Decoder in) {
        Steps steps = new Steps(count, 0);
        for (int step = 0; step < count; step++) {
            steps.read(step, in);
        }
        return steps;
    }

    /**
     * For steps that come in pairs: one that moves money, and the one that undoes it. A pair that succeeded at once and stands is
     * just the gateway's id. A mark stands for one whose first attempt is open, and another for all blank steps at the end.
     *
     * @param sinceMs the time of most open steps, which the reader must know
     */
    public void writePairs(long sinceMs, Encoder out) {
        int end = words.length;
        while (end > 0 && isBlank(end - 1)) {
            end--;
        }
        for (int step = 0; step < words.length; step += 2) {
            int plain = step < end && isUntouched(step) && isBlank(step + 1) ? (int) words[step] : 0;
            if (plain == FIRST_SUCCEEDED && placeOfOperation(step) != 0) {
                copy(placeOfOperation(step), out);
            } else if (plain == FIRST_OPEN && usualSinceMs + extra(step, DELAY_MS) == sinceMs) {
                out.number(NOT_PLAIN).number(JUST_OPENED);
            } else {
                out.number(NOT_PLAIN);
                for (int each = step; each < step + 2; each++) {
                    if (each >= end) {
                        out.number(REST_BLANK);
                        return;
                    }
                    write(each, out);
                }
            }
        }
    }

    private boolean isBlank(int step) {
        return state(step) == UNUSED && isUntouched(step);
    }

    /** Whether no late fact has changed it. */
    private boolean isUntouched(int step) {
        return extras == null || (extra(step, WAS_DONE) == 0 && !isReduced(step));
    }

    /**
     * Fills new steps from what {@link #writePairs} wrote.
     *
     * @param record a reader of the same bytes, from some way before the steps
     * @return a copy of all from there to the steps' end, which they share with the caller
     */
    public byte[] readPairs(Decoder in, Decoder record) {
        int recordBytes = record.remaining();
        boolean goesOn = true;
        for (int step = 0; goesOn && step < words.length; step += 2) {
            if (!in.skipIf(NOT_PLAIN)) {
                set(step, SUCCEEDED, 1, recordBytes - in.remaining());
                in.skipText();
            } else if (in.skipIf(JUST_OPENED)) {
                words[step] = FIRST_OPEN;
            } else {
                goesOn = readUnlessBlank(step, in) && readUnlessBlank(step + 1, in);
            }
        }
        stored = record.take(recordBytes - in.remaining()).rest();
        return stored;
    }

    private boolean readUnlessBlank(int step, Decoder in) {
        if (in.skipIf(REST_BLANK)) {
            return false;
        }
        read(step, in);
        return true;
    }
}
