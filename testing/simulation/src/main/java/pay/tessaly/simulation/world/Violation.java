package pay.tessaly.simulation.world;

import org.jspecify.annotations.Nullable;

/** A promise was broken. It ends the run. */
public final class Violation extends RuntimeException {
    public Violation(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be one more dependency.
    public static void unless(boolean holds, String format, @Nullable Object... arguments) {
        if (!holds) {
            throw new Violation(format.formatted(arguments), null);
        }
    }
}
