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
            "chargeback.reversed",
            "capture.failed",
            "refund.returned",
            "fee.booked",
            "bank_transfer.booked",
            "break.opened",
            "break.resolved");

    /** A payout that comes back in parts has an event for each. */
    private static final int FIRST_RETURN_VERSION = 3;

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
            case Stored.LATE_FACT -> !typeOf(LateFact.read(item.value().fork())).isEmpty();
            default -> false;
        };
        return isEvent ? new Event(item.kind(), item.key(), item.value().rest()) : null;
    }

    private static String typeOf(LateFact fact) {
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
                        payout.version() > FIRST_RETURN_VERSION ? key + ' ' + payout.version() : key,
                        json -> Views.payout(payout, json));
            }
            case Stored.LATE_FACT -> {
                LateFact fact = LateFact.read(in);
                yield new View(typeOf(fact), key, json -> LateFactRoute.view(fact, json));
            }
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
