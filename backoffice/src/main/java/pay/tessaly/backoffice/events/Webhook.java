package pay.tessaly.backoffice.events;

import java.net.URI;
import java.util.Base64;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.SettingFamily;

/**
 * An address that is sent events. It is kept among the cluster's settings.
 *
 * @param starts where each shard's history ended when it was added, in the order of {@link Kinds#shards}
 */
public record Webhook(
        String id, URI url, List<String> types, String sealedSecret, long createdAtMs, List<Long> starts) {
    public static final String PREFIX = "webhook:";
    public static final SettingFamily<Webhook> BY_ID =
            new SettingFamily<>(PREFIX, Webhook::parse, Webhook::settingValue);
    private static final int VERSION = 1;

    /** What release 0.2 stored for a webhook that was given no types, and so wants those that came later too. */
    private static final List<String> ALL_TYPES_OF_0_2 = List.of(
            "checkout.completed",
            "checkout.compensated",
            "refund.succeeded",
            "refund.failed",
            "payout.paid",
            "payout.failed",
            "payout.returned",
            "chargeback.booked",
            "break.opened",
            "break.resolved");

    public static List<Webhook> allIn(Placement placement) {
        return List.copyOf(BY_ID.allIn(placement).values());
    }

    /** Tells it from an earlier one that had its id. */
    public String name() {
        return id + '@' + createdAtMs;
    }

    String settingValue() {
        Encoder out = new Encoder().number(VERSION).text(url.toString()).list(types, (type, to) -> to.text(type));
        out.text(sealedSecret).number(createdAtMs).list(starts, (start, to) -> to.number(start));
        // Release 0.2 neither writes nor reads this.
        out.flag(types.equals(EventTypes.BEFORE_0_5));
        return Base64.getEncoder().encodeToString(out.toBytes());
    }

    static Webhook parse(String id, String value) {
        Decoder in = new Decoder(Base64.getDecoder().decode(value));
        int version = in.count();
        if (version != VERSION) {
            throw MalformedException.unknown("webhook version", version);
        }
        URI url = URI.create(in.text());
        List<String> types = in.list(Decoder::text);
        String sealedSecret = in.text();
        long createdAtMs = in.number();
        List<Long> starts = in.list(Decoder::number);
        boolean wantsAll = in.remaining() > 0 ? in.flag() : types.equals(ALL_TYPES_OF_0_2);
        return new Webhook(id, url, wantsAll ? EventTypes.BEFORE_0_5 : types, sealedSecret, createdAtMs, starts);
    }
}
