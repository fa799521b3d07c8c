package pay.tessaly.gatewaysimulator.rules;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Maps texts to handles, keeping only a 64-bit hash of each. Another hash picks the stripe, so that with 256 stripes
 * about one run of 120 million keys in a million has a collision. Stripes also keep each rehash short.
 */
final class TextIndex {
    private final HandleTable[] stripes;

    TextIndex(int stripeCount) {
        stripes = new HandleTable[stripeCount];
        Arrays.setAll(stripes, _ -> new HandleTable());
    }

    /** The text's handle, or 0. */
    int get(String text) {
        HandleTable stripe = stripe(text);
        synchronized (stripe) {
            return stripe.isEmpty() ? 0 : stripe.get(hash(text));
        }
    }

    /** Replaces the text's handle, which is 0 if it has none, in one step. Returns the new one. */
    int update(String text, IntUnaryOperator change) {
        long hash = hash(text);
        HandleTable stripe = stripe(text);
        synchronized (stripe) {
            int handle = change.applyAsInt(stripe.get(hash));
            stripe.put(hash, handle);
            return handle;
        }
    }

    /** Drops the texts whose handles fail the test. */
    void retain(IntPredicate isKept) {
        for (HandleTable stripe : stripes) {
            synchronized (stripe) {
                stripe.retain(isKept);
            }
        }
    }

    private HandleTable stripe(String text) {
        return stripes[Math.floorMod(HashCommon.mix(text.hashCode()), stripes.length)];
    }

    private static long hash(String text) {
        long hash = text.length();
        for (int i = 0; i < text.length(); i++) {
            hash = Long.rotateLeft((hash ^ text.charAt(i)) * 0x9E3779B97F4A7C15L, 29);
        }
        return HashCommon.murmurHash3(hash);
    }

    void save(DataOutput out) throws IOException {
        for (HandleTable stripe : stripes) {
            stripe.save(out);
        }
    }

    void load(DataInput in) throws IOException {
        for (HandleTable stripe : stripes) {
            stripe.load(in);
        }
    }
}
