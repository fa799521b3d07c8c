package pay.tessaly.money.approval;

import java.util.HexFormat;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Sha256;

/**
 * A call of the API, kept so that it can be made once it is approved.
 *
 * @param route its method and the template of its path
 * @param path with any query that says what it does
 * @param body its JSON with sorted fields, or empty
 * @param era its header {@code Tpay-Era}, or empty
 * @param amount what it moves, or 0 if that can't be known beforehand. The currency may then be empty
 */
public record SavedRequest(String route, String path, String body, String era, String currency, long amount)
        implements Encodable {
    private static final int ID_BYTES = 16;

    /** It is a digest of the request, so a repeat finds its approval, and an approver's word covers nothing else. */
    public String id() {
        byte[] digest = Sha256.newDigest()
                .digest(new Encoder().text(route).text(path).text(body).toBytes());
        return "apr_" + HexFormat.of().formatHex(digest, 0, ID_BYTES);
    }

    public String method() {
        return route.substring(0, route.indexOf(' '));
    }

    @Override
    public void write(Encoder out) {
        out.text(route).text(path).text(body).text(era).text(currency).number(amount);
    }

    static SavedRequest read(Decoder in) {
        return new SavedRequest(in.text(), in.text(), in.text(), in.text(), in.text(), in.number());
    }
}
