package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Text;
import pay.tessaly.money.journal.Currencies;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.OperationRef;

/**
 * One operation that moved money at the gateway, as either side has it on record.
 *
 * @param id the gateway's id
 * @param amount negative only for a bank transfer, or in a row that isn't understood
 * @param parent for a late fact, the operation that it takes back, and for a refund's row its capture. Otherwise it may be empty
 * @param detail for a row that isn't understood, what it says. Otherwise it is empty
 */
public record Movement(String id, Type type, String currency, long amount, String parent, String detail)
        implements Encodable {
    /** For a row that is no single payment, such as a transfer of many days' sales. Two of them still fit in a long. */
    public static final long MAX_AMOUNT = 999_999_999_999_999_999L;

    public enum Type {
        CAPTURE,
        REFUND,
        PAYOUT,
        CHARGEBACK,
        PAYOUT_RETURN,
        CHARGEBACK_REVERSAL,
        FEE,
        BANK_TRANSFER,
        // An operation that succeeded, and was declined later. It has that operation's id. Its row is optional, and is
        // never matched or summed.
        CAPTURE_FAILURE,
        REFUND_FAILURE,
        PAYOUT_FAILURE,
        /** A row that isn't understood. It moves nothing until an operator says that it came in, or went out. */
        UNKNOWN,
        UNKNOWN_IN,
        UNKNOWN_OUT,
        /** The gateway has given a fee back, as some do when a dispute is won. */
        FEE_REVERSAL;

        static final List<Type> ALL = List.of(values());

        private static final List<Type> IN_FEED =
                ALL.stream().filter(type -> !type.isUnknown()).toList();

        /** What the feed calls those. */
        private static final List<Text> NAMES = IN_FEED.stream()
                .map(type -> Text.of(type.name().toLowerCase(Locale.ROOT)))
                .toList();

        /** Whether the gateway starts such an operation by itself. */
        public boolean isLateFact() {
            return compareTo(PAYOUT) > 0;
        }

        /** Whether it concerns the platform alone, and takes back no operation. */
        public boolean isStandalone() {
            return this == FEE || this == FEE_REVERSAL || this == BANK_TRANSFER;
        }

        public boolean isFailure() {
            return this == CAPTURE_FAILURE || this == REFUND_FAILURE || this == PAYOUT_FAILURE;
        }

        public boolean isUnknown() {
            return this == UNKNOWN || this == UNKNOWN_IN || this == UNKNOWN_OUT;
        }

        public FeatureLevel since() {
            if (this == FEE_REVERSAL) {
                return FeatureLevel.V0_7;
            }
            return compareTo(PAYOUT_RETURN) > 0 ? FeatureLevel.V0_3 : FeatureLevel.V0_2;
        }

        /** When nodes can take it from the feed. */
        public FeatureLevel rowSince() {
            return isFailure() ? FeatureLevel.V0_4 : since();
        }

        /** Null unless such an operation can fail after it has succeeded. */
        public @Nullable Type failure() {
            return switch (this) {
                case CAPTURE -> CAPTURE_FAILURE;
                case REFUND -> REFUND_FAILURE;
                case PAYOUT -> PAYOUT_FAILURE;
                default -> null;
            };
        }

        /** Null for a call that moves no money. */
        public static @Nullable Type failureOf(OperationRef.Kind kind) {
            return switch (kind) {
                case CAPTURE -> CAPTURE_FAILURE;
                case REVERSAL, REFUND -> REFUND_FAILURE;
                case PAYOUT -> PAYOUT_FAILURE;
                case AUTHORIZATION, VOID -> null;
            };
        }

        /** Null for an operation that moves no money, or an unknown one. */
        public static @Nullable Type named(String name) {
            return named(Text.of(name));
        }

        public static @Nullable Type named(Text name) {
            int found = NAMES.indexOf(name);
            return found < 0 ? null : IN_FEED.get(found);
        }

        public static Type read(Decoder in) {
            return in.choice(ALL);
        }

        /** What so much of it adds to the money that the gateway holds for the platform. */
        public long net(long amount) {
            return switch (this) {
                case CAPTURE,
                        PAYOUT_RETURN,
                        CHARGEBACK_REVERSAL,
                        FEE_REVERSAL,
                        BANK_TRANSFER,
                        REFUND_FAILURE,
                        PAYOUT_FAILURE -> amount;
                case REFUND, PAYOUT, CHARGEBACK, FEE, CAPTURE_FAILURE -> -amount;
                case UNKNOWN -> 0;
                case UNKNOWN_IN -> Math.abs(amount);
                case UNKNOWN_OUT -> -Math.abs(amount);
            };
        }
    }

    public Movement(String id, Type type, String currency, long amount, String parent) {
        this(id, type, currency, amount, parent, "");
    }

    public static Movement failureOf(Decline decline) {
        Type type = requireNonNull(Type.failureOf(decline.ref().kind()));
        return new Movement(decline.operation(), type, decline.currency(), decline.amount(), decline.operation());
    }

    /** What it adds to the money that the gateway holds for the platform. */
    public long net() {
        return type.net(amount);
    }

    /** The operation of which this is the failure. */
    public Movement failedOperation() {
        return as(Type.ALL.stream()
                .filter(each -> each.failure() == type)
                .findFirst()
                .orElseThrow());
    }

    /** For an operation that can fail late. */
    public Movement failure() {
        return as(requireNonNull(type.failure()));
    }

    Movement as(Type other) {
        return new Movement(id, other, currency, amount, parent, detail);
    }

    /** Equal for two records that agree. Any others collide once in 2^64. It is stored, so it can never change. */
    public long fingerprint() {
        return fingerprint(mix(0, id), type, currency, amount);
    }

    public static long fingerprint(Text id, Type type, String currency, long amount) {
        byte[] bytes = id.bytes();
        long mixed = 0;
        int signs = 0;
        for (int at = id.from(), end = at + id.length(); at < end; at++) {
            mixed = mix(mixed, bytes[at]);
            signs |= bytes[at];
        }
        // Only in ASCII is a byte a character.
        return fingerprint(signs < 0 ? mix(0, id.toString()) : mix(mixed, id.length()), type, currency, amount);
    }

    private static long fingerprint(long ofId, Type type, String currency, long amount) {
        return mix(mix(mix(ofId, currency), amount), type.ordinal());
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
        write(Text.of(id), type, currency, amount, Text.of(parent), out);
        if (type.isUnknown()) {
            out.text(detail);
        }
    }

    /** The binary form of one that has no detail. */
    public static void write(Text id, Type type, String currency, long amount, Text parent, Encoder out) {
        id.write(out);
        parent.write(out.choice(type).text(currency).number(amount));
    }

    /** Adds the net of one in its binary form, and reads no further than that needs. */
    public static void addNet(Decoder in, Sums sums) {
        Type type = Type.read(in.skipText());
        sums.add(Currencies.code(in.slice()), type.net(in.number()));
    }

    public static Movement read(Decoder in) {
        String id = in.text();
        Type type = Type.read(in);
        return new Movement(
                id, type, Currencies.code(in.slice()), in.number(), in.text(), type.isUnknown() ? in.text() : "");
    }
}
