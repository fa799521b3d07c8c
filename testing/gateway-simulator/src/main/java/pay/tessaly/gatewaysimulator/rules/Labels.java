package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The caller's strings on an operation.
 *
 * @param destination a payout's seller, or where an authorization's shopper returns after a challenge, or else empty
 */
record Labels(String reference, String destination, SortedMap<String, String> metadata) {
    /** These are stored as their position, which saves a tenth of an operation's memory. */
    private static final List<String> USUAL_KEYS = List.of("checkout", "seller", "payout", "refund", "terms");

    private static final int LONG_TEXT = 255;

    /** Equal labels give equal bytes. */
    byte[] encode() {
        int chars = reference.length() + destination.length() + 2;
        for (var entry : metadata.entrySet()) {
            chars += entry.getKey().length() + entry.getValue().length() + 3;
        }
        ByteBuffer output = ByteBuffer.allocate(3 * chars);
        putText(output, reference);
        putText(output, destination);
        metadata.forEach((key, value) -> {
            int usual = USUAL_KEYS.indexOf(key);
            output.put((byte) usual);
            if (usual < 0) {
                putText(output, key);
            }
            putText(output, value);
        });
        return Arrays.copyOf(output.array(), output.position());
    }

    static Labels decode(byte[] encoded) {
        ByteBuffer input = ByteBuffer.wrap(encoded);
        var labels = new Labels(getText(input), getText(input), new TreeMap<>());
        while (input.hasRemaining()) {
            int usual = input.get();
            labels.metadata.put(usual < 0 ? getText(input) : USUAL_KEYS.get(usual), getText(input));
        }
        return labels;
    }

    private static void putText(ByteBuffer output, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        output.put((byte) Math.min(bytes.length, LONG_TEXT));
        if (bytes.length >= LONG_TEXT) {
            output.putChar((char) bytes.length);
        }
        output.put(bytes);
    }

    private static String getText(ByteBuffer input) {
        int length = Byte.toUnsignedInt(input.get());
        byte[] bytes = new byte[length == LONG_TEXT ? input.getChar() : length];
        input.get(bytes);
        return new String(bytes, UTF_8);
    }
}
