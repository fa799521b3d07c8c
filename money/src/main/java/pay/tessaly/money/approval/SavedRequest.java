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
 * @param version from 1, that of the state which it replaces. It is 0 if the request creates an id, and in any that release 0.7 saved
 */
public record SavedRequest(
        String route, String path, String body, String era, String currency, long amount, long version)
        implements Encodable {
    private static final int ID_BYTES = 16;

    /** One that is only counted, and never made later. It has no body, which could hold a card's token. */
    public static SavedRequest toCount(String route, String path, String currency, long amount) {
        return new SavedRequest(route, path, "", "", currency, amount, 1);
    }

    /** It is a digest of the request and of what it replaces, so a repeat finds its approval, and an approver's word covers nothing else. */
    public String id() {
        Encoder covered = new Encoder().text(route).text(path).text(body);
        if (version != 0) {
            covered.text(currency).number(amount).number(version);
        }
        return "apr_" + HexFormat.of().formatHex(Sha256.newDigest().digest(covered.toBytes()), 0, ID_BYTES);
    }

    boolean hasTextOf(SavedRequest other) {
        return route.equals(other.route) && path.equals(other.path) && body.equals(other.body);
    }

    /** Whether the request would still change what it would have when it was saved. */
    public boolean covers(String currencyNow, long amountNow, long versionNow) {
        return amount == amountNow && currency.equals(currencyNow) && (version == 0 || version == versionNow);
    }

    public String method() {
        return route.substring(0, route.indexOf(' '));
    }

    @Override
    public void write(Encoder out) {
        out.text(route).text(path).text(body).text(era).text(currency);
        // No amount is negative, so that marks the form which has a version.
        (version == 0 ? out : out.number(-version)).number(amount);
    }

    static SavedRequest read(Decoder in) {
        String route = in.text();
        String path = in.text();
        String body = in.text();
        String era = in.text();
        String currency = in.text();
        long first = in.number();
        return new SavedRequest(route, path, body, era, currency, first < 0 ? in.number() : first, Math.max(0, -first));
    }
}
