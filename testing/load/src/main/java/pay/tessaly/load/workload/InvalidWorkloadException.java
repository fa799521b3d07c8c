package pay.tessaly.load.workload;

/** A workload that can't be played. The message names the field or the cause. */
public final class InvalidWorkloadException extends IllegalArgumentException {
    public InvalidWorkloadException(String message) {
        super(message);
    }
}
