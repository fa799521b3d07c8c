package pay.tessaly.http;

import java.util.Map;

/** Measures headers as RFC 9113 does, which is also about what they take on the heap. */
final class HeaderSize {
    private static final int FIELD_OVERHEAD_BYTES = 32;

    private HeaderSize() {}

    static int of(CharSequence name, CharSequence value) {
        return name.length() + value.length() + FIELD_OVERHEAD_BYTES;
    }

    static int of(Iterable<Map.Entry<CharSequence, CharSequence>> fields) {
        int bytes = 0;
        for (var field : fields) {
            bytes += of(field.getKey(), field.getValue());
        }
        return bytes;
    }
}
