package pay.tessaly.backoffice.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.gateway.GatewaySettings;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.FinishTime;
import pay.tessaly.money.saga.Stored;
import tools.jackson.core.JsonGenerator;

/** One outcome, as its record in the history. */
public record Event(int kind, String key, byte[] value) implements Encodable {
    public static final List<String> TYPES = List.of(
            "checkout.requires_action",
            "checkout.authenticated",
            "checkout.completed",
            "checkout.compensated",
            "leg.captured",
            "leg.declined",
            "leg.canceled",
            "refund.succeeded",
            "refund.failed",
            "payout.paid",
            "payout.failed",
            "payout.returned",
            "chargeback.booked",
            "chargeback.reversed",
            "capture.failed",
            "refund.returned",
            "fee.booked",
            "bank_transfer.booked",
            "break.opened",
            "break.resolved",
            "funds.released");

    /**
     * @param subject with the type, it names the event, also after a restore
     * @param atMs when it happened, or {@link FinishTime#UNKNOWN} if release 0.2 kept no time
     */
    public record View(String type, String subject, long atMs, Consumer<JsonGenerator> data) {
        String id() {
            return "evt_" + UUID.nameUUIDFromBytes((type + ' ' + subject).getBytes(UTF_8));
        }

        public void write(JsonGenerator json) {
            json.writeStringProperty("id", id()).writeStringProperty("type", type);
            if (atMs != FinishTime.UNKNOWN) {
                json.writeStringProperty("timestamp", Json.time(atMs));
            }
            data.accept(json.writeObjectPropertyStart("data"));
            json.writeEndObject();
        }
    }

    /** Null for a record that is no event. A returned payout shows as the payout, and not as its late fact too. */
    static @Nullable Event of(ShardHistory.Item item) {
        boolean isEvent = switch (item.kind()) {
            case Stored.CHECKOUT, Stored.ENDED_LEG, Stored.REFUND, Stored.PAYOUT, Stored.BREAK, Stored.RELEASED_FUNDS ->
                true;
            case Stored.CHALLENGE_STEP -> true;
            case Stored.LATE_FACT -> !typeOf(LateFact.read(item.value().fork())).isEmpty();
            default -> false;
        };
        return isEvent ? new Event(item.kind(), item.key(), item.value().rest()) : null;
    }

    /**
     * With the key that its id is made from. A late fact's has changed in V0_4, to tell several gateways' apart. With one gateway it keeps
     * the old one here, so that a fact which an earlier release booked, and a restored cluster books again, is one event.
     */
    public Event named(Map<String, String> clusterSettings) {
        return kind == Stored.LATE_FACT && !GatewaySettings.hasSeveral(clusterSettings)
                ? new Event(kind, LateFact.read(new Decoder(value)).plainKey(), value)
                : this;
    }

    public static String typeOf(LateFact fact) {
        if (fact.isSilent()) {
            return "";
        }
        return switch (fact.booked().movement().type()) {
            case CHARGEBACK -> "chargeback.booked";
            case CHARGEBACK_REVERSAL -> "chargeback.reversed";
            case CAPTURE_FAILURE -> "capture.failed";
            case REFUND_FAILURE -> "refund.returned";
            case FEE -> "fee.booked";
            case BANK_TRANSFER -> "bank_transfer.booked";
            case CAPTURE, REFUND, PAYOUT, PAYOUT_RETURN, PAYOUT_FAILURE, UNKNOWN, UNKNOWN_IN, UNKNOWN_OUT -> "";
        };
    }

    @Override
    public void write(Encoder out) {
        out.number(kind).text(key).bytes(value);
    }

    static Event read(Decoder in) {
        return new Event(in.count(), in.text(), in.bytes());
    }
}
