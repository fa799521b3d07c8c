package pay.tessaly.gatewaysimulator.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** Compresses a stored answer against an earlier one like it. A checkout stores three, which would fill the heap in minutes. */
final class Packing {
    /** Deflate adds only a few bytes to what it can't shorten. */
    private static final int SPARE_BYTES = 256;

    private Packing() {}

    /** @param length that of the answer in UTF-8 */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Packed(byte[] bytes, int length) {}

    static Packed pack(String answer, String sample) {
        byte[] plain = answer.getBytes(UTF_8);
        try (var deflater = new Deflater(Deflater.BEST_SPEED, true)) {
            deflater.setDictionary(sample.getBytes(UTF_8));
            deflater.setInput(plain);
            deflater.finish();
            byte[] packed = new byte[plain.length + SPARE_BYTES];
            return new Packed(Arrays.copyOf(packed, deflater.deflate(packed)), plain.length);
        }
    }

    static String unpack(Packed packed, String sample) {
        try (var inflater = new Inflater(true)) {
            inflater.setDictionary(sample.getBytes(UTF_8));
            inflater.setInput(packed.bytes);
            byte[] plain = new byte[packed.length];
            return new String(plain, 0, inflater.inflate(plain), UTF_8);
        } catch (DataFormatException damaged) {
            throw new IllegalStateException("a stored answer is damaged", damaged);
        }
    }
}
