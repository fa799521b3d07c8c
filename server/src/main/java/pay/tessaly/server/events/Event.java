package pay.tessaly.server.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.ledger.Payout;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.server.api.Views;
import pay.tessaly.server.json.Json;
import pay.tessaly.server.reconcile.BreakRoutes;
import pay.tessaly.server.reconcile.LateFactRoute;
import tools.jackson.core.JsonGenerator;

/** One outcome, as its record in the archive. */
record Event(int kind, String key, byte[] value) implements Encodable {
    static final List<String> TYPES = List.of(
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

    /** @param subject with the type, it names the event, also after a restore */
    record View(String type, String subject, Consumer<JsonGenerator> data) {
        String id() {
            return "evt_" + UUID.nameUUIDFromBytes((type + ' ' + subject).getBytes(UTF_8));
        }

        void write(JsonGenerator json) {
            data.accept(json.writeStringProperty("id", id())
                    .writeStringProperty("type", type)
                    .writeObjectPropertyStart("data"));
            json.writeEndObject();
        }
    }

    /** Null for a record that is no event. A returned payout shows as the payout, and not as its late fact too. */
    static @Nullable Event of(Archive.Item item) {
        boolean isEvent = switch (item.kind()) {
            case Stored.CHECKOUT, Stored.REFUND, Stored.PAYOUT, Stored.BREAK -> true;
            case Stored.LATE_FACT ->
                LateFact.read(item.value().fork()).booked().movement().type() == Movement.Type.CHARGEBACK;
            default -> false;
        };
        return isEvent ? new Event(item.kind(), item.key(), item.value().rest()) : null;
    }

    View view() {
        return view(Views::checkout);
    }

    /** A webhook's receiver has shown no key, and a payment token can be charged again. */
    View viewForWebhook() {
        return view(Views::checkoutWithoutToken);
    }

    private View view(BiConsumer<Checkout, JsonGenerator> showCheckout) {
        Decoder in = new Decoder(value);
        return switch (kind) {
            case Stored.CHECKOUT -> {
                Checkout checkout = Checkout.read(key, in);
                yield new View(
                        "checkout." + Json.name(checkout.phase()), key, json -> showCheckout.accept(checkout, json));
            }
            case Stored.REFUND -> {
                Refund refund = Refund.read(key, in);
                yield new View(
                        refund.phase() == Refund.Phase.SUCCEEDED ? "refund.succeeded" : "refund.failed",
                        key,
                        json -> Views.refund(refund, json));
            }
            case Stored.PAYOUT -> {
                Payout payout = Payout.read(key, in);
                boolean left = payout.phase() == Payout.Phase.PAID || payout.phase() == Payout.Phase.RETURNED;
                yield new View(
                        left ? "payout." + Json.name(payout.phase()) : "payout.failed",
                        key,
                        json -> Views.payout(payout, json));
            }
            case Stored.LATE_FACT ->
                new View("chargeback.booked", key, json -> LateFactRoute.view(LateFact.read(in.fork()), json));
            case Stored.BREAK -> {
                Break found = Break.read(in);
                yield new View(
                        found.isOpen() ? "break.opened" : "break.resolved",
                        found.id() + ' ' + found.foundAtMs() + ' ' + found.version(),
                        json -> BreakRoutes.view(found, json));
            }
            default -> throw MalformedException.unknown("event", kind);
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
