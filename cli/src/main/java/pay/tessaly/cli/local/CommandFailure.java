package pay.tessaly.cli.local;

/** A failure whose message tells the user all that they need, so no stack trace is printed. */
public final class CommandFailure extends RuntimeException {
    public CommandFailure(String message) {
        super(message);
    }

    public CommandFailure(String message, Throwable cause) {
        super(message, cause);
    }
}
