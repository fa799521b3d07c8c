package pay.tessaly.backoffice.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.gateway.GatewaySettings;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.part.AuditLog;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.FinishTime;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.TimeSeries;

/** One outcome, as its record in the history. */
public record Event(int kind, String key, byte[] value) implements Encodable {

    /**
     * @param subject with the type, it names the event, also after a restore
     * @param atMs when it happened, or {@link FinishTime#UNKNOWN} if release 0.2 kept no time
     * @param previousSubject what named it in an earlier release, if a reader may know it by that. Otherwise empty
     */
    public record View(String type, String subject, long atMs, Consumer<JsonBuffer> data, String previousSubject) {
        public View(String type, String subject, long atMs, Consumer<JsonBuffer> data) {
            this(type, subject, atMs, data, "");
        }

        String id() {
            return idOf(subject);
        }

        private String idOf(String name) {
            return "evt_" + UUID.nameUUIDFromBytes((type + ' ' + name).getBytes(UTF_8));
        }

        public void write(JsonBuffer json) {
            json.writeStringProperty("id", id());
            Json.optional(json, "previous_id", previousSubject.isEmpty() ? "" : idOf(previousSubject));
            json.writeStringProperty("type", type);
            if (atMs != FinishTime.UNKNOWN) {
                json.writeStringProperty("timestamp", Json.time(atMs));
            }
            data.accept(json.writeObjectPropertyStart("data"));
            json.writeEndObject();
        }
    }

    /** Null for a record that is no event. A returned payout shows as the payout, and not as its late fact too. */
    static @Nullable Event of(ShardHistory.Item item) {
        if (item.kind() == Stored.LATE_FACT_EVENT) {
            Decoder held = item.value();
            return new Event(Stored.LATE_FACT, held.text(), held.rest());
        }
        boolean isEvent = switch (item.kind()) {
            case Stored.CHECKOUT, Stored.ENDED_LEG, Stored.REFUND, Stored.PAYOUT, Stored.BREAK, Stored.RELEASED_FUNDS ->
                true;
            case Stored.CHALLENGE_STEP, Stored.RELEASE_EVENT, Stored.NEW_HOLD, Stored.APPROVAL -> true;
            case Stored.SELLER_SETTINGS, Stored.DEBT_SETTLEMENT -> true;
            case Stored.ACT -> AuditLog.isEvent(item.value().fork());
            case Stored.FILED ->
                Finance.isAdjustment(item.key())
                        || Finance.isFinishedRun(item.key())
                        || Finance.isHoldEvent(item.key());
            case Stored.LATE_FACT -> !typeOf(LateFact.read(item.value().fork())).isEmpty();
            default -> false;
        };
        return isEvent ? new Event(item.kind(), item.key(), item.value().rest()) : null;
    }

    /**
     * A late fact's key changed in V0_4, to tell several gateways' apart. A fact that an earlier release booked, and a restored
     * cluster books again, must still be one event. With one gateway its id is therefore made from the old key. With several,
     * two facts may share that, so a restored cluster gives both ids.
     */
    public View view(Function<Event, View> views, Map<String, String> clusterSettings) {
        View view = views.apply(this);
        if (kind != Stored.LATE_FACT || key.endsWith(LateFact.TWIN)) {
            return view;
        }
        LateFact fact = LateFact.read(new Decoder(value));
        String oldKey = fact.plainKey();
        int place = fact.booked().owner().isEmpty()
                ? LateFact.gatewayIn(key)
                : fact.booked().place(1);
        if (!GatewaySettings.hasSeveral(clusterSettings) && place == 0) {
            return new View(view.type, oldKey, view.atMs, view.data);
        }
        boolean wasAddedLater = place >= GatewaySettings.count(clusterSettings);
        boolean mayBeKnown = Placement.INHERITED_NAME.isSetIn(clusterSettings) && !wasAddedLater && !oldKey.equals(key);
        return mayBeKnown ? new View(view.type, key, view.atMs, view.data, oldKey) : view;
    }

    /** Whether it is the audit record of adding or changing this webhook. */
    boolean setsUp(Webhook webhook) {
        if (kind != Stored.ACT) {
            return false;
        }
        Decoder in = new Decoder(value);
        TimeSeries.timeIn(in);
        Act act = Act.read(in);
        return act.type().equals("webhook.changed") && act.id().equals(webhook.id());
    }

    public static String typeOf(LateFact fact) {
        if (fact.isSilent() || fact.eventFollows()) {
            return "";
        }
        return switch (fact.booked().movement().type()) {
            case CHARGEBACK -> "chargeback.booked";
            case CHARGEBACK_REVERSAL -> "chargeback.reversed";
            case CAPTURE_FAILURE -> "capture.failed";
            case REFUND_FAILURE -> "refund.returned";
            case FEE -> "fee.booked";
            case FEE_REVERSAL -> EventTypes.FEE_REVERSED;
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
