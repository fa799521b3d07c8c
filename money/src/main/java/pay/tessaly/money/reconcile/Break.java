package pay.tessaly.money.reconcile;

import java.util.List;
import java.util.Locale;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A difference that is booked against the suspense account.
 *
 * @param number counts from 1 on each shard
 * @param version rises with each change
 */
public record Break(
        int shard,
        int number,
        int version,
        Difference difference,
        long foundAtMs,
        Resolution resolution,
        String note,
        long changedAtMs)
        implements Encodable {
    /** Where the amount went from suspense. */
    public enum Resolution {
        OPEN,
        /** The missing side turned up, so the booking was reversed. */
        MATCHED,
        /** The platform bears the loss, or keeps the gain. */
        WRITE_OFF,
        /** The seller whom the operation concerns does. */
        SELLER;

        static final List<Resolution> ALL = List.of(values());
    }

    public String id() {
        return "b" + shard + '-' + number;
    }

    /** See {@link Booked#subject}. */
    public String subject() {
        return difference.checkout().isEmpty() ? difference.either().id() : difference.checkout();
    }

    public boolean isOpen() {
        return resolution == Resolution.OPEN;
    }

    /** What its entries carry as their transfer: the id, a colon and the cause. */
    String label() {
        return id() + ':' + difference.cause().name().toLowerCase(Locale.ROOT);
    }

    Break changed(Difference now, Resolution how, String why, long nowMs) {
        return new Break(shard, number, version + 1, now, foundAtMs, how, why, nowMs);
    }

    @Override
    public void write(Encoder out) {
        difference.write(out.number(shard).number(number).number(version));
        out.number(foundAtMs).choice(resolution).text(note).number(changedAtMs);
    }

    public static Break read(Decoder in) {
        return new Break(
                in.count(),
                in.count(),
                in.count(),
                Difference.read(in),
                in.number(),
                in.choice(Resolution.ALL),
                in.text(),
                in.number());
    }
}
