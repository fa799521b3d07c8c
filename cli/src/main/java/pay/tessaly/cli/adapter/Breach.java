package pay.tessaly.cli.adapter;

import java.util.function.Supplier;

/** The adapter has done what the protocol or its profile rules out. It ends the check that saw it. */
final class Breach extends RuntimeException {
    Breach(String message) {
        super(message, null, false, false);
    }

    static void unless(boolean holds, Supplier<String> otherwise) {
        if (!holds) {
            throw new Breach(otherwise.get());
        }
    }
}
