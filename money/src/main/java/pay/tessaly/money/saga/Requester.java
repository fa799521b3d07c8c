package pay.tessaly.money.saga;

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
}
