package pay.tessaly.load;

/** A run that could not be carried out, and so has no verdict. The message names the cause. */
public final class LoadFailure extends RuntimeException {
    LoadFailure(String message) {
        super(message);
    }

    LoadFailure(String message, Throwable cause) {
        super(message, cause);
    }
}
