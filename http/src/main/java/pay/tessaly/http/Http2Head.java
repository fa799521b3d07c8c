package pay.tessaly.http;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.HeaderName.Kind;

/** The fields of one incoming header block. A pseudo-header that it lacks is empty. */
final class Http2Head implements Headers {
    static final long NO_LENGTH = Long.MIN_VALUE;
    static final int NOT_A_NUMBER = -1;

    private static final int OF_ANSWER = 1 << Kind.STATUS.ordinal();
    private static final int OF_REQUEST = OF_ANSWER - 1;

    String method = "";
    String scheme = "";
    String path = "";
    int status;
    long contentLength = NO_LENGTH;
    /** As {@link HeaderSize} counts. */
    int size;

    boolean isMalformed;

    private String[] namesAndValues = new String[8];
    private int end;
    /** A bit for each {@link Kind}. */
    private int kindsSeen;

    void add(HeaderField field) {
        Kind kind = field.name().kind();
        String value = field.value();
        int bit = 1 << kind.ordinal();
        size += field.size();
        isMalformed |= !field.hasValidValue() || size > HpackDecoder.HEADER_BYTES_MAX;
        if (isMalformed) {
            return;
        }
        if (bit > OF_ANSWER) {
            append(field.name().text(), value);
        } else {
            int mayPrecede = bit == OF_ANSWER ? 0 : OF_REQUEST & ~bit;
            isMalformed = (kindsSeen & ~mayPrecede) != 0 || value.isEmpty();
        }
        switch (kind) {
            case METHOD -> method = value;
            case SCHEME -> scheme = value;
            case PATH -> path = value;
            case STATUS -> status = (int) field.number();
            case CONTENT_LENGTH -> contentLength = contentLength == NO_LENGTH ? field.number() : contentLength;
            case TE -> isMalformed = !value.equalsIgnoreCase("trailers");
            case FORBIDDEN -> isMalformed = true;
            case AUTHORITY, PROTOCOL, ORDINARY -> {}
        }
        kindsSeen |= bit;
    }

    private void append(String name, String value) {
        if (end == namesAndValues.length) {
            namesAndValues = Arrays.copyOf(namesAndValues, 2 * end);
        }
        namesAndValues[end++] = name;
        namesAndValues[end++] = value;
    }

    @Override
    public @Nullable String get(String lowerCaseName) {
        for (int i = 0; i < end; i += 2) {
            if (namesAndValues[i].equals(lowerCaseName)) {
                return namesAndValues[i + 1];
            }
        }
        return null;
    }

    @Override
    public void forEach(BiConsumer<String, String> nameAndValue) {
        for (int i = 0; i < end; i += 2) {
            nameAndValue.accept(namesAndValues[i], namesAndValues[i + 1]);
        }
    }

    /** Leaves the values out, since they hold keys. */
    @Override
    public String toString() {
        return IntStream.range(0, end / 2)
                .mapToObj(i -> namesAndValues[2 * i])
                .toList()
                .toString();
    }
}
