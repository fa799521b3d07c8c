package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNullElse;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.journal.ProRata;
import pay.tessaly.money.journal.Split;

/**
 * How much of a leg its client asks to capture. Any of the three numbers may be {@link #UNSET}.
 *
 * @param id the client's name for this capture, or empty. It tells a repeat from another parcel of the same amount
 * @param request stands in for a missing id. It is the same for all copies of one request, and 0 if that isn't known
 */
public record LegTerms(long amount, long fee, long tax, String id, long request) implements Encodable {
    public static final long UNSET = -1;
    public static final LegTerms WHOLE = new LegTerms(UNSET, UNSET, UNSET);

    private static final String PER_LEG = "per_leg:";
    private static final Pattern LABEL =
            Pattern.compile(PER_LEG + "([0-9]{1,12}):([0-9]{1,12}):([0-9]{1,12})(?:>([0-9]{1,18}))?(?::(.{1,64}))?");
    private static final int ID = 1;
    private static final int REQUEST = 2;

    public LegTerms(long amount, long fee, long tax) {
        this(amount, fee, tax, "");
    }

    public LegTerms(long amount, long fee, long tax, String id) {
        this(amount, fee, tax, id, 0);
    }

    public FeatureLevel since() {
        return request != 0 ? FeatureLevel.V0_6 : id.isEmpty() ? FeatureLevel.V0_3 : FeatureLevel.V0_5;
    }

    /** The amount defaults to the leg's, and fee and tax to their share of it. Null if the result is no part of the leg. */
    @Nullable
    Split within(Split leg) {
        long part = amount == UNSET ? leg.amount() : amount;
        if (part < 1 || part > leg.amount()) {
            return null;
        }
        Split share = ProRata.next(leg, Split.whole(0), part);
        long partFee = fee == UNSET ? share.fee() : fee;
        long partTax = tax == UNSET ? share.tax() : tax;
        return partFee <= leg.fee() && partTax <= leg.tax() && partFee + partTax <= part
                ? new Split(part, partFee, partTax)
                : null;
    }

    /**
     * What the gateway keeps with the capture, so that a restored cluster can book it as it was booked before.
     *
     * @param emptiedBefore see {@link PerLeg#emptiedBefore}
     */
    static String label(Split split, long emptiedBefore, String id) {
        return PER_LEG
                + split.amount()
                + ':'
                + split.fee()
                + ':'
                + split.tax()
                + (emptiedBefore == 0 ? "" : ">" + emptiedBefore)
                + (id.isEmpty() ? "" : ':' + id);
    }

    static long emptiedBefore(String label) {
        Matcher parts = LABEL.matcher(label);
        return parts.matches() && parts.group(4) != null ? Long.parseLong(parts.group(4)) : 0;
    }

    /** Whether a capture with this label was asked for leg by leg. */
    public static boolean isLabelOf(Order order, String label) {
        return ofLabel(label) != null || LegDecisions.isLabelOf(order, label);
    }

    /** Null for the label of any other capture. */
    public static @Nullable LegTerms ofLabel(String label) {
        Matcher parts = LABEL.matcher(label);
        return parts.matches()
                ? new LegTerms(
                        Long.parseLong(parts.group(1)),
                        Long.parseLong(parts.group(2)),
                        Long.parseLong(parts.group(3)),
                        requireNonNullElse(parts.group(5), ""))
                : null;
    }

    /** Only at the end of a command. */
    @Override
    public void write(Encoder out) {
        out.number(amount - UNSET).number(fee - UNSET).number(tax - UNSET);
        TaggedFields.writeIfAny(out).text(ID, id).number(REQUEST, request).end();
    }

    static LegTerms read(Decoder in) {
        long amount = in.number() + UNSET;
        long fee = in.number() + UNSET;
        long tax = in.number() + UNSET;
        TaggedFields fields = TaggedFields.readIfAny(in, REQUEST);
        return new LegTerms(amount, fee, tax, fields.text(ID), fields.number(REQUEST));
    }
}
