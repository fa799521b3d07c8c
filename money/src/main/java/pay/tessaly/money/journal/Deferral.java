package pay.tessaly.money.journal;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/** Says that a sale's proceeds aren't payable until a time, or until a release call if that comes first. */
public record Deferral(long payableAtMs) implements Entry.Note {
    /** Only a call releases it. */
    public static final Deferral UNTIL_RELEASE = new Deferral(Long.MAX_VALUE);

    private static final int NONE = 0;
    private static final int NO_TIME = 1;

    public boolean hasTime() {
        return payableAtMs != Long.MAX_VALUE;
    }

    @Override
    public void write(Encoder out) {
        out.number(hasTime() ? payableAtMs : NO_TIME);
    }

    public static Deferral read(Decoder in) {
        return of(in.number());
    }

    public static void writeIfAny(@Nullable Deferral deferral, Encoder out) {
        if (deferral == null) {
            out.number(NONE);
        } else {
            deferral.write(out);
        }
    }

    public static @Nullable Deferral readIfAny(Decoder in) {
        long number = in.number();
        return number == NONE ? null : of(number);
    }

    private static Deferral of(long number) {
        return number == NO_TIME ? UNTIL_RELEASE : new Deferral(number);
    }
}
