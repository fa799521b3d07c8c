package pay.tessaly.backoffice.events;

import java.net.URI;
import java.util.Base64;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Placement;

/**
 * An address that is sent events. It is kept among the cluster's settings.
 *
 * @param starts where each shard's archive ended when it was added, in the order of {@link Kinds#shards}
 */
public record Webhook(
        String id, URI url, List<String> types, String sealedSecret, long createdAtMs, List<Long> starts) {
    private static final String PREFIX = "webhook:";
    private static final int VERSION = 1;

    public static String settingName(String id) {
        return PREFIX + id;
    }

    public static List<Webhook> allIn(Placement placement) {
        return placement.settings().subMap(PREFIX, PREFIX + Character.MAX_VALUE).entrySet().stream()
                .map(setting -> parse(setting.getKey().substring(PREFIX.length()), setting.getValue()))
                .toList();
    }

    /** Tells it from an earlier one that had its id. */
    public String name() {
        return id + '@' + createdAtMs;
    }

    public String settingValue() {
        Encoder out = new Encoder().number(VERSION).text(url.toString()).list(types, (type, to) -> to.text(type));
        out.text(sealedSecret).number(createdAtMs).list(starts, (start, to) -> to.number(start));
        return Base64.getEncoder().encodeToString(out.toBytes());
    }

    private static Webhook parse(String id, String value) {
        Decoder in = new Decoder(Base64.getDecoder().decode(value));
        int version = in.count();
        if (version != VERSION) {
            throw MalformedException.unknown("webhook version", version);
        }
        return new Webhook(
                id, URI.create(in.text()), in.list(Decoder::text), in.text(), in.number(), in.list(Decoder::number));
    }
}
