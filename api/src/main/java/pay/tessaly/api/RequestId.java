package pay.tessaly.api;

import java.nio.ByteBuffer;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Sha256;
import pay.tessaly.http.Request;

/** The header by which a caller marks the copies of one request. */
public final class RequestId {
    private static final String HEADER = "tpay-request-id";

    private RequestId() {}

    static boolean isGiven(Exchange exchange) {
        return exchange.request().headers().get(HEADER) != null;
    }

    /**
     * A number that all copies of this request share if they have a {@code Tpay-Request-Id}, and that no other request has. All of
     * the request but its wait counts, so a caller who uses one id for two requests loses neither.
     */
    public static long of(Exchange exchange, String purpose) {
        Request request = exchange.request();
        String given = request.headers().get(HEADER);
        if (given == null) {
            return exchange.reactor().loop().random().nextLong();
        }
        Encoder all = new Encoder()
                .text(given)
                .text(request.method())
                .text(request.target().replaceFirst("\\?wait=.*", ""));
        all.bytes(request.body()).text(purpose);
        return ByteBuffer.wrap(Sha256.newDigest().digest(all.toBytes())).getLong();
    }
}
