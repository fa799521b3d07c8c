package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/**
 * Who asked for something. It is no part of a request's meaning, so a repeat by someone else matches, and changes nothing.
 *
 * @param key the name of the API key
 * @param actor whom the key's holder says that it acted for, or empty
 */
public record Requester(String key, String actor) {
    /** For what an older release saved, and what the cluster starts by itself. */
    public static final Requester UNKNOWN = new Requester("", "");

    public static Requester of(String key, String actor) {
        return key.isEmpty() && actor.isEmpty() ? UNKNOWN : new Requester(key, actor);
    }

    public void write(Encoder out) {
        out.text(key).text(actor);
    }

    public static Requester read(Decoder in) {
        return of(in.text(), in.text());
    }
}
