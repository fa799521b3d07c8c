package pay.tessaly.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.connector.Connector;
import pay.tessaly.engine.connector.Errand.Failure;
import pay.tessaly.engine.connector.Operation;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;

/** The answers here have the shapes that Stripe gives, and the fake doesn't. */
class StripeConnectorTest {
    private static final String HOLD = "shop:a:c1::1";
    private static final String ERROR = "{'error': {'type': 'api_error'}}";
    private static final String NO_FUNDS =
            "{'error': {'type': 'invalid_request_error', 'code': 'balance_insufficient'}}";

    private final StripeConnector connector = new StripeConnector("whsec_test");
    private final ScriptedStripe stripe = new ScriptedStripe();

    private static String intent(String status, String more) {
        return "{'object': 'payment_intent', 'id': 'pi_1', 'amount': 900, 'currency': 'usd', 'status': '%s', 'metadata': {'tpay_reference': '%s'}%s}"
                .formatted(status, HOLD, more);
    }

    private Object create(String type, String reference, long amount, String currency, String subject) {
        var order = new Connector.Order(type, "k", reference, amount, currency, subject, "", "acct_1", Map.of());
        return stripe.<Operation>run((errand, then) -> connector.create(errand, order, then));
    }

    private static Operation.State stateOf(Object ending) {
        return ((Operation) ending).state();
    }

    /** A call that is open during an upgrade is sent again by the new build, and Stripe refuses a key's second body. */
    @Test
    void theBodiesUnderAKeyNeverChange() {
        stripe.then(500, ERROR);
        create("authorization", HOLD, 900, "ISK", "cus_1:pm_1");
        stripe.then(500, ERROR);
        create("refund", "shop:r:c1:r1:1", 900, "MGA", "ch_1");
        stripe.then(500, ERROR);
        create("payout", "shop:p:ann:p1:1", 900, "USD", "ann");
        assertThat(stripe.body(0))
                .isEqualTo(
                        "metadata[tpay_reference]=shop:a:c1::1&amount=90000&currency=isk&capture_method=manual"
                                + "&allowed_payment_method_types[]=card&customer=cus_1&payment_method=pm_1&transfer_group=tpay_4e967ba73ce8b889db79b91491890199");
        assertThat(stripe.body(1)).isEqualTo("charge=ch_1&metadata[tpay_reference]=shop:r:c1:r1:1&amount=9");
        assertThat(stripe.body(2))
                .isEqualTo("currency=usd&destination=acct_1&transfer_group=tpay_c771f744200160f13f783def113c13fe"
                        + "&metadata[tpay_seller]=ann&metadata[tpay_reference]=shop:p:ann:p1:1&amount=900");
    }

    @Test
    void onlyAnErrorThatIsStoredLeadsToAnIntentsNextKey() {
        stripe.then(500, ERROR);
        assertThat(create("authorization", HOLD, 900, "USD", "pm_1")).isEqualTo(Failure.UNKNOWN);
        stripe.thenReplays(500, ERROR)
                .then(200, intent("requires_confirmation", ""))
                .then(
                        200,
                        intent(
                                "requires_capture",
                                ", 'latest_charge': {'created': 5, 'payment_method_details': {'card': {'capture_before': 9}}}"));
        assertThat(stateOf(create("authorization", HOLD, 900, "USD", "pm_1")))
                .isEqualTo(new Operation.Held(5000, 9000));
        assertThat(stripe.keys()).startsWith("k/1", "k/1", "k/2");
    }

    @Test
    void aChallengeIsNeverConfirmedAgain() {
        stripe.thenReplays(200, intent("requires_confirmation", ""))
                .then(200, intent("requires_action", ", 'next_action': {'redirect_to_url': {'url': 'https://bank'}}"));
        assertThat(stateOf(create("authorization", HOLD, 900, "USD", "pm_1")))
                .isEqualTo(new Operation.Challenged("https://bank"));
    }

    @Test
    void aFailedChallengeIsCanceledBeforeItCountsAsDeclined() {
        String failed = intent(
                        "requires_payment_method",
                        ", 'last_payment_error': {'code': 'payment_intent_authentication_failure'}")
                .replace("'metadata': {", "'metadata': {'tpay_challengeable': 'true', ");
        stripe.then(200, failed).then(502, "");
        assertThat(stripe.<Operation>run((errand, then) -> connector.read(errand, "pi_1", then)))
                .isEqualTo(Failure.UNKNOWN);
        stripe.then(200, failed).then(200, intent("canceled", ""));
        assertThat(stateOf(stripe.<Operation>run((errand, then) -> connector.read(errand, "pi_1", then))))
                .isEqualTo(new Operation.Declined("payment_intent_authentication_failure"));
        assertThat(stripe.paths().getLast()).isEqualTo("POST /v1/payment_intents/pi_1/cancel");
    }

    @Test
    void aDeclinedSavedCardIsCanceledBeforeItCountsAsDeclined() {
        String failed = intent(
                "requires_payment_method", ", 'customer': 'cus_1', 'last_payment_error': {'code': 'expired_card'}");
        stripe.then(200, intent("requires_confirmation", ""))
                .then(402, "{'error': {'code': 'expired_card', 'payment_intent': " + failed + "}}")
                .then(200, intent("canceled", ""));
        assertThat(stateOf(create("authorization", HOLD, 900, "USD", "cus_1:pm_1")))
                .isEqualTo(new Operation.Declined("expired_card"));
        assertThat(stripe.paths().getLast()).isEqualTo("POST /v1/payment_intents/pi_1/cancel");
    }

    @Test
    void aCustomerWithoutACardIsNeverSent() {
        assertThat(stateOf(create("authorization", HOLD, 900, "USD", "cus_1:")))
                .isEqualTo(new Operation.Declined("payment_method_missing"));
    }

    @Test
    void aChallengeWithoutAReturnUrlIsCanceledByTheConnector() {
        stripe.then(200, intent("requires_confirmation", ""))
                .then(200, intent("requires_action", ", 'next_action': {'type': 'use_stripe_sdk'}"))
                .then(200, intent("canceled", ""));
        assertThat(stateOf(create("authorization", HOLD, 900, "USD", "pm_1")))
                .isEqualTo(new Operation.Declined("authentication_required"));
        assertThat(stripe.body(1)).isEqualTo("expand[]=latest_charge");
    }

    @Test
    void aRefusedCaptureSucceedsIfAnotherCopyBeatsTheCancel() {
        String captured =
                intent("succeeded", ", 'amount_received': 900, 'latest_charge': {'id': 'ch_1', 'status': 'succeeded'}");
        stripe.then(402, "{'error': {'code': 'card_declined'}}")
                .then(200, intent("requires_capture", ""))
                .then(400, "{'error': {'code': 'payment_intent_unexpected_state'}}")
                .then(200, captured);
        assertThat((Operation) create("capture", "shop:c:c1::1", 900, "USD", "pi_1"))
                .extracting(Operation::id, Operation::reference, Operation::state)
                .containsExactly("ch_1", "shop:c:c1::1", new Operation.Succeeded());
    }

    @Test
    void aTransfersRefusalIsFinalOnlyIfItsKeyHasStoredIt() {
        stripe.then(400, NO_FUNDS).then(400, NO_FUNDS);
        assertThat(create("payout", "shop:p:ann:p1:1", 900, "USD", "ann")).isEqualTo(Failure.REJECTED);
        stripe.then(400, NO_FUNDS).thenReplays(400, NO_FUNDS);
        assertThat(stateOf(create("payout", "shop:p:ann:p1:1", 900, "USD", "ann")))
                .isEqualTo(new Operation.Declined("balance_insufficient"));
        assertThat(stripe.keys()).containsOnly("k");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        502 | <html>                                         | UNKNOWN
        503 | {'error': {'type': 'api_error'}}               | UNKNOWN
        500 | <html>                                         | UNKNOWN
        400 | <html>                                         | UNKNOWN
        200 | {'object': 'list'}                             | UNKNOWN
        429 | {'error': {'code': 'rate_limit'}}              | THROTTLED
        409 | {'error': {'type': 'idempotency_error'}}       | BUSY
        400 | {'error': {'type': 'idempotency_error'}}       | REJECTED
        401 | {'error': {'type': 'invalid_request_error'}}   | KEY_REFUSED
        403 | {'error': {'type': 'invalid_request_error'}}   | REJECTED
        """)
    void noOtherAnswerDeclinesARefund(int status, String body, Failure expected) {
        stripe.thenReplays(status, body);
        assertThat(create("refund", "shop:r:c1:r1:1", 900, "USD", "ch_1")).isEqualTo(expected);
    }

    @Test
    void aLockIsWaitedOutAndIsNoThrottling() {
        for (int i = 0; i < 4; i++) {
            stripe.then(429, "{'error': {'code': 'lock_timeout'}}");
        }
        assertThat(create("refund", "shop:r:c1:r1:1", 900, "USD", "ch_1")).isEqualTo(Failure.BUSY);
    }

    @Test
    void anAmountThatStripeCantExpressIsNeverRounded() {
        assertThat(stateOf(create("payout", "shop:p:ann:p1:1", 950, "MGA", "ann")))
                .isEqualTo(new Operation.Declined("amount_not_whole"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        'status': 'pending', 'balance_transaction': null     | Pending[]
        'status': 'pending', 'balance_transaction': 'txn_1'  | Succeeded[]
        'status': 'requires_action'                          | Pending[]
        'status': 'failed', 'failure_reason': 'lost_card'    | Declined[code=lost_card]
        """)
    void aRefundHasSucceededOnceItsMoneyHasLeft(String fields, String state) {
        assertThat(Outflows.refundIn(Json.MAPPER.readTree(("{" + fields + "}").replace('\'', '"')))
                        .state())
                .hasToString(state);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        charge            | charge           |  1000 |    59 | ch_1 capture shop:c:c1::1 1000, txn_1:fee fee  59
        payment_refund    | refund           |  -400 |     0 | ch_1 refund shop:a:c1::1 400
        adjustment        | dispute          | -1000 |  1500 | txn_1 chargeback shop:c:c1::1 1000, txn_1:fee fee  1500
        adjustment        | dispute_reversal |  1000 | -1500 | txn_1 chargeback_reversal shop:c:c1::1 1000, txn_1:fee stripe_fee_refund  1500
        adjustment        | other_adjustment |    70 |     0 | txn_1 stripe_adjustment  70
        adjustment        | fee              |   -70 |     0 | txn_1 fee  70
        payout            | payout           |  -700 |     0 | txn_1 bank_transfer  -700
        stripe_fee        | fee              |   -20 |     0 | txn_1 fee  20
        stripe_fee        | fee              |    20 |     0 | txn_1 stripe_stripe_fee  20
        financing_paydown | financing        |   -91 |     0 | txn_1 stripe_financing_paydown  -91
        """)
    void aTransactionBecomesItsRows(String type, String category, long amount, long fee, String rows) {
        var transaction = Json.MAPPER
                .createObjectNode()
                .put("id", "txn_1")
                .put("type", type)
                .put("reporting_category", category)
                .put("amount", amount)
                .put("fee", fee)
                .put("currency", "usd");
        var source = Json.MAPPER.createObjectNode().put("id", "ch_1");
        source.putObject("metadata").put("tpay_reference", HOLD);
        assertThat(Transactions.of(transaction, source).rows().stream()
                        .map(row ->
                                String.join(" ", row.id(), row.type(), row.reference(), Long.toString(row.amount())))
                        .collect(Collectors.joining(", ")))
                .isEqualTo(rows);
    }

    @Test
    void aSandboxIsAnotherAccountThanItsLiveMode() {
        stripe.then(
                        200,
                        "{'object': 'account', 'id': 'acct_1', 'default_currency': 'usd', 'external_accounts': {'data': [{'currency': 'eur'}]}}")
                .then(200, "{'object': 'balance', 'livemode': false, 'available': [{'currency': 'cad'}]}");
        assertThat(stripe.<Connector.Account>run(connector::account))
                .isEqualTo(new Connector.Account("acct_1:test", Set.of("USD", "EUR", "CAD")));
    }

    @Test
    void anEventCountsOnlyWithAFreshSignatureOfTheSecret() {
        Request event = event("t=1000,v1=00,v1=291d03e2e8ca99ce6b2dd4a86974b888822bbc53e44c7c5718da223c4c86d444");
        assertThat(connector.subjectOf(event, 1_300_000)).isEqualTo(Connector.Subject.NONE);
        assertThat(connector.subjectOf(event, 1_301_000)).isNull();
        assertThat(new StripeConnector("whsec_other").subjectOf(event, 1_000_000))
                .isNull();
        assertThat(new StripeConnector("").subjectOf(event, 1_000_000)).isNull();
        assertThat(connector.subjectOf(
                        event("t=1000,v0=291d03e2e8ca99ce6b2dd4a86974b888822bbc53e44c7c5718da223c4c86d444"), 1_000_000))
                .isNull();
    }

    private static Request event(String signature) {
        return new Request("POST", "/", Headers.of("stripe-signature", signature), "{}".getBytes(UTF_8));
    }

    @Test
    void aLiveKeyIsRefusedAndNoKeyIsRepeated() {
        assertThat(StripeSettings.in(_ -> "")).isNull();
        assertThatThrownBy(() -> StripeSettings.in(_ -> "sk_live_abc"))
                .hasMessageContaining("live key")
                .hasMessageNotContaining("abc");
        assertThatThrownBy(() -> StripeSettings.in(_ -> "pk_test_abc"))
                .hasMessageContaining("sk_test_")
                .hasMessageNotContaining("abc");
        assertThat(String.valueOf(StripeSettings.in(_ -> "sk_test_abc"))).doesNotContain("abc");
    }
}
