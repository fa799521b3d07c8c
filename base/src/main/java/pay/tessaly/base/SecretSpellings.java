package pay.tessaly.base;

import java.util.stream.Stream;

/** A file often adds a newline to a secret, and a shell drops it. What was encrypted under one spelling opens under each. */
public final class SecretSpellings {
    private SecretSpellings() {}

    /** The given one comes first. */
    public static Stream<String> of(String secret) {
        String bare = secret.stripTrailing();
        return Stream.of(secret, bare, bare + "\n", bare + "\r\n").distinct();
    }
}
