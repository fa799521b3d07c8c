package pay.tessaly.stripe;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.engine.connector.Connector.Order;
import pay.tessaly.engine.connector.Errand.Failure;
import pay.tessaly.engine.connector.Operation;
import pay.tessaly.engine.gateway.References;
import tools.jackson.databind.JsonNode;

/**
 * Authorizes, captures and voids. Stripe confirms an intent at most once and captures it at most once, so these calls may be repeated
 * at any time. Only making the intent rests on a key, and that moves no money.
 */
record Intents(Api api) {
    /** After so many keys have stored an error, the authorization is declined. */
    private static final int MAX_KEYS = 8;

    private static final String CHARGE = "latest_charge";
    private static final Logger LOG = LoggerFactory.getLogger(Intents.class);

    /**
     * An intent is made unconfirmed, and confirmed by a second request. If one request did both and stored a 500, Stripe might complete
     * it later, beside the hold of the next key. An intent that is made late is never confirmed, since nobody knows its id.
     */
    void authorize(Order order, Consumer<Operation> then) {
        if (Card.in(order.subject()).method().isEmpty()) {
            // Stripe could charge the customer's default source instead.
            then.accept(Operation.refused(order, "payment_method_missing"));
        } else if (Amounts.fitsCard(order.amount(), order.currency())) {
            make(order, 1, then);
        } else {
            then.accept(Operation.refused(order, "amount_not_whole"));
        }
    }

    private void make(Order order, int number, Consumer<Operation> then) {
        api.post("payment_intents", creation(order), order.key() + '/' + number, made -> {
            if (made.is(Intent.OBJECT) && Labels.OWN.reference(made.body()).equals(order.reference())) {
                String id = Api.idIn(made.body());
                if (made.isStored()) {
                    // A replay shows the intent as it was, and a second confirmation would start a challenge anew.
                    confirmIfNew(order, id, 1, then);
                } else {
                    confirm(order, id, 1, then);
                }
            } else if (made.isRefusal()) {
                then.accept(Operation.refused(order, Api.codeOf(made.error(), "invalid_request")));
            } else if (!made.isStoredError()) {
                api.errand().fail(Failure.UNKNOWN);
            } else if (number < MAX_KEYS) {
                make(order, number + 1, then);
            } else {
                then.accept(Operation.refused(order, "provider_error"));
            }
        });
    }

    /** The card is given only here. A decline takes it from the intent, so no repeat of the confirmation can try it again. */
    private static Form creation(Order order) {
        Card card = Card.in(order.subject());
        return Labels.OWN
                .add(order, new Form())
                .with(Labels.OWN.field(Intent.CHALLENGEABLE), order.returnUrl().isEmpty() ? "" : "true")
                .with("amount", Amounts.toStripe(order.amount(), order.currency()))
                .with("currency", order.currency().toLowerCase(Locale.ROOT))
                .with("capture_method", "manual")
                .with("allowed_payment_method_types[]", "card")
                .with("customer", card.customer())
                .with("payment_method", card.method())
                .with("transfer_group", Labels.groupOf(References.checkoutOf(order.reference())));
    }

    private void confirmIfNew(Order order, String id, int number, Consumer<Operation> then) {
        read(id, intent -> {
            if (!intent.is("requires_confirmation")) {
                showHold(intent, then);
            } else if (number <= MAX_KEYS) {
                confirm(order, id, number, then);
            } else {
                cancelAndDecline(id, "", "provider_error", then);
            }
        });
    }

    /**
     * A second confirmation starts a challenge anew, and the page that the shopper was sent to then no longer works. So all copies share a
     * key, until that has stored an answer which left the intent unconfirmed. The keys also count the tries.
     */
    private void confirm(Order order, String id, int number, Consumer<Operation> then) {
        Form form = new Form()
                .with("return_url", order.returnUrl())
                .with("off_session", Card.in(order.subject()).isOffSession() ? "true" : "");
        post(id, "confirm", form, id + "/confirm/" + number, answer -> {
            if (answer.isStored()) {
                confirmIfNew(order, id, number + 1, then);
                return;
            }
            take(id, answer, (intent, refusal) -> {
                if (intent.is("requires_confirmation")) {
                    // A copy that is held up could still confirm it.
                    cancelAndDecline(id, "", refusal, then);
                } else {
                    showHold(intent, then);
                }
            });
        });
    }

    /** Before it says that an authorization is declined, it makes sure that no hold can follow. */
    void showHold(Intent intent, Consumer<Operation> then) {
        if (intent.isLeftOpen()) {
            String code = Api.codeOf(intent.json().path("last_payment_error"), "authentication_required");
            cancelAndDecline(intent.id(), code.contains("authentication") ? Intent.UNAUTHENTICATED : "", code, then);
        } else {
            then.accept(intent.authorization());
        }
    }

    private void cancelAndDecline(String id, String reason, String code, Consumer<Operation> then) {
        cancel(id, reason, ended -> then.accept(ended.authorization().with(new Operation.Declined(code))));
    }

    void capture(Order order, Consumer<Operation> then) {
        Form form = Labels.CAPTURE
                .add(order, new Form())
                .with("amount_to_capture", Amounts.toStripe(order.amount(), order.currency()));
        Consumer<String> giveUp = code -> cancel(
                order.subject(),
                "",
                ended -> then.accept(ended.isCaptured() ? ended.capture() : Operation.refused(order, code)));
        if (!Amounts.fitsCard(order.amount(), order.currency())) {
            giveUp.accept("amount_not_whole");
            return;
        }
        String id = order.subject();
        post(
                id,
                "capture",
                form,
                api.newKey(),
                answer -> take(id, answer, (intent, refusal) -> {
                    if (intent.isCaptured()) {
                        then.accept(intent.capture());
                    } else if (intent.isCanceled()) {
                        String code = intent.hasExpired() ? "authorization_expired" : "authorization_canceled";
                        then.accept(Operation.refused(order, code));
                    } else if (refusal.isEmpty() || intent.is("processing")) {
                        api.errand().fail(Failure.BUSY);
                    } else if (answer.status() == 402
                            || !intent.is("requires_capture")
                            || refusal.equals("amount_too_small")) {
                        // Until the intent is canceled, a copy that is held up or a stored 500 could still capture it.
                        giveUp.accept(refusal);
                    } else {
                        // The card is good, and its goods may have shipped. So the node decides on the hold.
                        LOG.warn("Stripe refuses to capture {}, with {}; its dashboard has the reason", id, refusal);
                        api.errand().fail(Failure.REJECTED);
                    }
                }));
    }

    /** A cancellation takes no metadata, and a captured intent refuses it. So the labels go first, for a restore. The hold is freed even if Stripe refuses them. */
    void release(Order order, Consumer<Operation> then) {
        post(order.subject(), "", Labels.VOID.add(order, new Form()), api.newKey(), labelled -> {
            if (labelled.is(Intent.OBJECT) || labelled.isRefusal()) {
                cancel(order.subject(), "", ended -> then.accept(ended.voided(order.reference(), order.metadata())));
            } else {
                api.errand().fail(Failure.UNKNOWN);
            }
        });
    }

    /** Gives the intent once it is canceled or captured. */
    private void cancel(String id, String reason, Consumer<Intent> then) {
        Form form = new Form().with("cancellation_reason", reason);
        post(
                id,
                "cancel",
                form,
                api.newKey(),
                answer -> take(id, answer, (intent, _) -> {
                    if (intent.isCanceled() || intent.isCaptured()) {
                        then.accept(intent);
                    } else {
                        api.errand().fail(Failure.BUSY);
                    }
                }));
    }

    private void post(String id, String verb, Form form, String key, Consumer<Api.Answer> then) {
        if (Api.isId(id)) {
            api.post("payment_intents/" + id + (verb.isEmpty() ? "" : '/' + verb), form.expanding(CHARGE), key, then);
        } else {
            api.errand().fail(Failure.REJECTED);
        }
    }

    private interface Changed {
        /** @param refusal the error's code, or empty if Stripe did as it was asked */
        void accept(Intent intent, String refusal);
    }

    /** Whatever Stripe refuses, the intent's state says what has happened. An error shows it, but without the charge. */
    private void take(String id, Api.Answer answer, Changed then) {
        JsonNode shown = answer.error().path(Intent.OBJECT);
        String code = Api.codeOf(answer.error(), "invalid_request");
        if (answer.is(Intent.OBJECT) && Api.idIn(answer.body()).equals(id)) {
            then.accept(new Intent(answer.body()), "");
        } else if (!answer.isRefusal()) {
            api.errand().fail(Failure.UNKNOWN);
        } else if (Api.idIn(shown).equals(id) && new Intent(shown).is("requires_payment_method")) {
            then.accept(new Intent(shown), code);
        } else {
            read(id, intent -> then.accept(intent, code));
        }
    }

    void read(String id, Consumer<Intent> then) {
        api.get("payment_intents/" + id, new Form().expanding(CHARGE), Intent.OBJECT, json -> {
            if (Api.idIn(json).equals(id)) {
                then.accept(new Intent(json));
            } else {
                api.errand().fail(Failure.UNKNOWN);
            }
        });
    }

    /** A void's labels go first, so it exists only once its intent has ended too. */
    void readVoid(String id, Consumer<Operation> then) {
        read(id, intent -> {
            String reference = Labels.VOID.reference(intent.json());
            if (!reference.isEmpty() && (intent.isCanceled() || intent.isCaptured())) {
                then.accept(intent.voided(reference, Labels.VOID.metadata(intent.json())));
            } else {
                api.errand().fail(Failure.NO_SUCH_OPERATION);
            }
        });
    }

    void readCharge(String id, Consumer<Intent> then) {
        api.get(
                "charges/" + id,
                new Form().expanding(Intent.OBJECT),
                "charge",
                charge -> then.accept(ofCharge(charge)));
    }

    /** Those of the reference's checkout that have been put to the card's issuer, oldest first. One that waits for its shopper hasn't. */
    void ofCheckout(String reference, Consumer<List<Intent>> then) {
        String group = Labels.groupOf(References.checkoutOf(reference));
        api.listAll(
                "charges",
                form -> form.with("transfer_group", group).expanding("data." + Intent.OBJECT),
                charges -> then.accept(charges.stream()
                        .map(Intents::ofCharge)
                        .filter(intent -> Api.idIn(intent.json().path(CHARGE)).equals(Api.idIn(intent.charge())))
                        .toList()));
    }

    private static Intent ofCharge(JsonNode charge) {
        return new Intent(charge.path(Intent.OBJECT), charge);
    }
}
