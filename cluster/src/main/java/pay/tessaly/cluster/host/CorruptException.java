package pay.tessaly.cluster.host;

/** Stored bytes fail their checksum. The replica that they belong to is thrown away and copied from its peers. */
public final class CorruptException extends RuntimeException {
    public CorruptException(String message) {
        super(message);
    }
}
