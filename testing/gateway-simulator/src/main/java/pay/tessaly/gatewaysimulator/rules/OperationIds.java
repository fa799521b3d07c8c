package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Turns a handle into an id that looks random, and back, so that ids need no index. The salt keeps the ids of different
 * gateway processes apart, and makes an id that this one never issued fail to decode.
 */
record OperationIds(long salt) {
    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final int BASE = 62;
    private static final String PREFIX = "op_";
    private static final int NUMBER_END = PREFIX.length() + 11;
    private static final int LENGTH = PREFIX.length() + 16;

    String id(int handle) {
        long number = HashCommon.mix(salt ^ Integer.toUnsignedLong(handle));
        long check = HashCommon.murmurHash3(number);
        byte[] id = Arrays.copyOf(PREFIX.getBytes(US_ASCII), LENGTH);
        writeDigits(id, PREFIX.length(), NUMBER_END, number);
        writeDigits(id, NUMBER_END, LENGTH, check);
        return new String(id, US_ASCII);
    }

    /** Returns 0 unless the id is one of this gateway's. */
    int handle(String id) {
        if (id.length() != LENGTH) {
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
