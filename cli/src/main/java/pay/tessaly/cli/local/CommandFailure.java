package pay.tessaly.cli.local;

import org.jspecify.annotations.Nullable;

/** A failure whose message tells the user all that they need, so no stack trace is printed. */
public final class CommandFailure extends RuntimeException {
    private static final int FAILED = 1;
    private static final int MISUSED = 2;
    private static final int UNSETTLED = 3;

    private final int exitStatus;

    public CommandFailure(String message) {
        this(message, null, FAILED);
    }

    public CommandFailure(String message, Throwable cause) {
        this(message, cause, FAILED);
    }

    private CommandFailure(String message, @Nullable Throwable cause, int exitStatus) {
        super(message, cause);
        this.exitStatus = exitStatus;
    }

    /** The flags can't be right, so nothing was tried. */
    public static CommandFailure misuse(String message) {
        return new CommandFailure(message, null, MISUSED);
    }

    /** The command may have done its work, and nobody was told. */
    public static CommandFailure outputLost() {
        return unsettled("standard output can't be written, so some of it is lost");
    }

    /** Money may still move, so a script must be able to tell this from a failure. */
    public static CommandFailure unsettled(String message) {
        return new CommandFailure(message, null, UNSETTLED);
    }

    public boolean isUnsettled() {
        return exitStatus == UNSETTLED;
    }

    public int exitStatus() {
        return exitStatus;
    }
}
