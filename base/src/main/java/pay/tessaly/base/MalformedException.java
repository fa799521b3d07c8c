package pay.tessaly.base;

/** Bytes that no {@link Encoder} of this version wrote. */
public class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message);
    }

    public static MalformedException unknown(String what, long tag) {
        return new MalformedException("unknown " + what + " " + tag);
    }
}
