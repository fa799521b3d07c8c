package pay.tessaly.money.reconcile;

import java.util.List;
import java.util.Locale;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A difference that is booked against the suspense account.
 *
 * @param series 0, or that of the restored cluster which opened it. The lost one may have used its number for another break
 * @param number counts from 1 on each shard
 * @param version rises with each change
 * @param keyName the key that resolved it. It is empty if none did, or if a release before 0.3 was running
 */
public record Break(
        int shard,
        int series,
        int number,
        int version,
        Difference difference,
        long foundAtMs,
        Resolution resolution,
        String note,
        String keyName,
        long changedAtMs)
        implements Encodable {
    /** Leads a key's name. It stands before a resolution, none of which has this number. */
    private static final int SIGNED = 100;

    /** An id has the series in the digits above the number. */
    public static final long SERIES_UNIT = 1_000_000_000;

    /** With one more digit, an id in a note could pass for a card number. */
    private static final int MAX_SERIES = 999;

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

    public static int seriesOf(long restoredCluster) {
        return 1 + Math.floorMod(restoredCluster, MAX_SERIES);
    }

    /** Writes nothing for series 0, which leaves the form of earlier releases. What follows never starts with a negative number. */
    static Encoder writeSeries(int series, Encoder out) {
        return series == 0 ? out : out.number(-series);
    }

    static int readSeries(Decoder in) {
        return in.fork().number() < 0 ? (int) -in.number() : 0;
    }

    public String id() {
        return "b" + shard + '-' + (series * SERIES_UNIT + number);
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

    Break changed(Difference now, Resolution how, long nowMs) {
        return resolved(now, how, "", "", nowMs);
    }

    Break resolved(Difference now, Resolution how, String why, String byKey, long nowMs) {
        return new Break(shard, series, number, version + 1, now, foundAtMs, how, why, byKey, nowMs);
    }

    /** Writes nothing for an empty name, which leaves release 0.2's form. */
    static Encoder writeKeyName(String keyName, Encoder out) {
        return keyName.isEmpty() ? out : out.number(SIGNED).text(keyName);
    }

    static String readKeyName(Decoder in) {
        return in.skipIf(SIGNED) ? in.text() : "";
    }

    @Override
    public void write(Encoder out) {
        difference.write(writeSeries(series, out).number(shard).number(number).number(version));
        writeKeyName(keyName, out.number(foundAtMs))
                .choice(resolution)
                .text(note)
                .number(changedAtMs);
    }

    public static Break read(Decoder in) {
        int series = readSeries(in);
        int shard = in.count();
        int number = in.count();
        int version = in.count();
        Difference difference = Difference.read(in);
        long foundAtMs = in.number();
        String keyName = readKeyName(in);
        return new Break(
                shard,
                series,
                number,
                version,
                difference,
                foundAtMs,
                in.choice(Resolution.ALL),
                in.text(),
                keyName,
                in.number());
    }
}
