package pay.tessaly.http;

import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Headers made by the application: a few names and values in turn. */
final class ListedHeaders implements Headers {
    private final String[] namesAndValues;

    ListedHeaders(String[] namesAndValues) {
        if (namesAndValues.length % 2 != 0) {
            throw new IllegalArgumentException("The last header name has no value");
        }
        this.namesAndValues = namesAndValues;
    }

    @Override
    public @Nullable String get(String lowerCaseName) {
        for (int i = 0; i < namesAndValues.length; i += 2) {
            if (namesAndValues[i].equals(lowerCaseName)) {
                return namesAndValues[i + 1];
            }
        }
        return null;
    }

    @Override
    public void forEach(BiConsumer<String, String> nameAndValue) {
        for (int i = 0; i < namesAndValues.length; i += 2) {
            nameAndValue.accept(namesAndValues[i], namesAndValues[i + 1]);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ListedHeaders listed && Arrays.equals(namesAndValues, listed.namesAndValues);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(namesAndValues);
    }
}
