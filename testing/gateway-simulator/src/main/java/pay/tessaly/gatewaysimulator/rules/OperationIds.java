package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Turns a handle into an id that looks random, and back, so that ids need no index. The salt keeps the ids of different
 * gateway processes apart, and makes an id that this one never issued fail to decode.
 */
final class OperationIds {
    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final int BASE = 62;
    private static final String PREFIX = "op_";
    private static final int NUMBER_END = PREFIX.length() + 11;
    private static final int LENGTH = PREFIX.length() + 16;
    private static final int LENGTH_MAX = 1000;

    private final long salt;
    private volatile int length = LENGTH;

    OperationIds(long salt) {
        this.salt = salt;
    }

    long salt() {
        return salt;
    }

    /** Pads every id, also those that have been shown already. */
    void lengthenTo(int chars) {
        if (chars < LENGTH || chars > LENGTH_MAX) {
            throw Refusal.badRequest("length must be from " + LENGTH + " to " + LENGTH_MAX);
        }
        length = chars;
    }

    String id(int handle) {
        long number = HashCommon.mix(salt ^ Integer.toUnsignedLong(handle));
        long check = HashCommon.murmurHash3(number);
        byte[] id = Arrays.copyOf(PREFIX.getBytes(US_ASCII), length);
        Arrays.fill(id, LENGTH, id.length, (byte) 'x');
        writeDigits(id, PREFIX.length(), NUMBER_END, number);
        writeDigits(id, NUMBER_END, LENGTH, check);
        return new String(id, US_ASCII);
    }

    /** Returns 0 unless the id is one of this gateway's. */
    int handle(String id) {
        if (id.length() != length) {
            return 0;
        }
        long number = 0;
        for (int i = NUMBER_END - 1; i >= PREFIX.length(); i--) {
            number = number * BASE + DIGITS.indexOf(id.charAt(i));
        }
        int handle = (int) (HashCommon.invMix(number) ^ salt);
        return id(handle).equals(id) ? handle : 0;
    }

    private static void writeDigits(byte[] id, int from, int to, long value) {
        for (int i = from; i < to; i++) {
            id[i] = (byte) DIGITS.charAt((int) Long.remainderUnsigned(value, BASE));
            value = Long.divideUnsigned(value, BASE);
        }
    }
}
