package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/**
 * Who asked for something. It is no part of a request's meaning, so a repeat by someone else matches, and changes nothing.
 *
 * @param key the name of the API key
 * @param actor whom the key's holder says that it acted for, or empty
 * @param approver the name of the key that approved the request, or empty. Since V0_7
 */
public record Requester(String key, String actor, String approver) {
    /** No actor has a control character. So the approver is stored after it, and every form that names a requester can name both. */
    private static final char APPROVER_FOLLOWS = '\n';

    /** For what an older release saved, and what the cluster starts by itself. */
    public static final Requester UNKNOWN = new Requester("", "", "");

    /** @param actor may be a {@link #storedActor} */
    public static Requester of(String key, String actor) {
        int end = actor.indexOf(APPROVER_FOLLOWS);
        if (end >= 0) {
            return new Requester(key, actor.substring(0, end), actor.substring(end + 1));
        }
        return key.isEmpty() && actor.isEmpty() ? UNKNOWN : new Requester(key, actor, "");
    }

    public Requester withKey(String other) {
        return new Requester(other, actor, approver);
    }

    public Requester approvedBy(String approvingKey) {
        return new Requester(key, actor, approvingKey);
    }

    public String storedActor() {
        return approver.isEmpty() ? actor : actor + APPROVER_FOLLOWS + approver;
    }

    public void write(Encoder out) {
        out.text(key).text(storedActor());
    }

    public static Requester read(Decoder in) {
        return of(in.text(), in.text());
    }
}
