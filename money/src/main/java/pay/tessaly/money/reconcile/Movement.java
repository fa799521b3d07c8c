package pay.tessaly.money.reconcile;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * One operation that moved money at the gateway, as either side has it on record.
 *
 * @param id the gateway's id
 * @param parent for a late fact, the operation that it takes back. Otherwise it may be empty
 */
public record Movement(String id, Type type, String currency, long amount, String parent) implements Encodable {
    public enum Type {
        CAPTURE,
        REFUND,
        PAYOUT,
        CHARGEBACK,
        PAYOUT_RETURN;

        static final List<Type> ALL = List.of(values());

        /** Whether the gateway starts such an operation by itself. */
        public boolean isLateFact() {
            return this == CHARGEBACK || this == PAYOUT_RETURN;
        }

        /** Null for an operation that moves no money, or an unknown one. */
        public static @Nullable Type named(String name) {
            return switch (name) {
                case "capture" -> CAPTURE;
                case "refund" -> REFUND;
                case "payout" -> PAYOUT;
                case "chargeback" -> CHARGEBACK;
                case "payout_return" -> PAYOUT_RETURN;
                default -> null;
            };
        }
    }

    /** What it adds to the money that the gateway holds for the platform. */
    public long net() {
        return switch (type) {
            case CAPTURE, PAYOUT_RETURN -> amount;
            case REFUND, PAYOUT, CHARGEBACK -> -amount;
        };
    }

    /** Equal for two records that agree. Any others collide once in 2^64. It is stored, so it can never change. */
    public long fingerprint() {
        return mix(mix(mix(mix(0, id), currency), amount), type.ordinal());
    }

    private static long mix(long hash, String text) {
        long mixed = hash;
        for (int i = 0; i < text.length(); i++) {
            mixed = mix(mixed, text.charAt(i));
        }
        return mix(mixed, text.length());
    }

    private static long mix(long hash, long value) {
        long mixed = (hash ^ value) * 0x9E3779B97F4A7C15L;
        return mixed ^ (mixed >>> 32);
    }

    @Override
    public void write(Encoder out) {
        out.text(id).choice(type).text(currency).number(amount).text(parent);
    }

    public static Movement read(Decoder in) {
        return new Movement(in.text(), in.choice(Type.ALL), in.text(), in.number(), in.text());
    }
}
