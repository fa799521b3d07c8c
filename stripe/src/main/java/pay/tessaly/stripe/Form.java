package pay.tessaly.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.StringJoiner;

/** A request's parameters. Their order is kept, since a repeat under a key must have the same body. */
final class Form {
    private final StringJoiner pairs = new StringJoiner("&");

    /** Leaves out an empty value, which Stripe would take for an order to unset the field. */
    Form with(String name, String value) {
        if (!value.isEmpty()) {
            pairs.add(URLEncoder.encode(name, UTF_8) + '=' + URLEncoder.encode(value, UTF_8));
        }
        return this;
    }

    Form with(String name, long value) {
        return with(name, Long.toString(value));
    }

    Form expanding(String path) {
        return with("expand[]", path);
    }

    /** For the largest page of a list. */
    static Form pageAfter(String id) {
        return new Form().with("limit", 100).with("starting_after", id);
    }

    String encoded() {
        return pairs.toString();
    }
}
