package pay.tessaly.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.connector.Connector;
import pay.tessaly.engine.connector.Errand.Failure;
import pay.tessaly.engine.connector.Operation;
import pay.tessaly.engine.connector.Transaction;
import pay.tessaly.engine.gateway.OpenHolds;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;

/** The answers here have the shapes that Stripe gives, and the fake doesn't. */
class StripeConnectorTest {
    private static final String HOLD = "shop:a:c1::1";
    private static final String ERROR = "{'error': {'type': 'api_error'}}";
    private static final String NO_FUNDS =
            "{'error': {'type': 'invalid_request_error', 'code': 'balance_insufficient'}}";

    private final StripeConnector connector = new StripeConnector("whsec_test", Set.of("EUR"));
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

    @ParameterizedTest
    @CsvSource({"succeeded, 1", "failed, 0"})
    void onlyTheCancelOfAHoldIsShownAsItsOrdersVoid(String charge, int voids) {
        stripe.then(
                200,
                "{'object': 'list', 'data': [{'id': 'ch_1', 'status': '%s', 'payment_intent': %s}]}"
                        .formatted(charge, intent("canceled", ", 'latest_charge': 'ch_1'")));
        Object found = stripe.<List<Operation>>run((errand, then) -> connector.search(errand, "shop:v:c1::1", then));
        assertThat((List<?>) found).hasSize(voids);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cus_1:", "cus_1", "cus_1:off_session"})
    void aCustomerWithoutACardIsNeverSent(String token) {
        assertThat(stateOf(create("authorization", HOLD, 900, "USD", token)))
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
    void aCaptureThatIsRefusedForItsRequestKeepsItsHold() {
        stripe.then(400, "{'error': {'type': 'invalid_request_error', 'param': 'metadata'}}")
                .then(200, intent("requires_capture", ""));
        assertThat(create("capture", "shop:c:c1::1", 900, "USD", "pi_1")).isEqualTo(Failure.REJECTED);
        stripe.then(400, "{'error': {'code': 'amount_too_small'}}")
                .then(200, intent("requires_capture", ""))
                .then(200, intent("canceled", ""));
        assertThat(stateOf(create("capture", "shop:c:c1::1", 9, "USD", "pi_1")))
                .isEqualTo(new Operation.Declined("amount_too_small"));
    }

    @Test
    void copiesOfAConfirmationThatMayBeChallengedShareAKey() {
        var order = new Connector.Order("authorization", "k", HOLD, 900, "USD", "pm_1", "https://shop", "", Map.of());
        String challenged = intent("requires_action", ", 'next_action': {'redirect_to_url': {'url': 'https://bank'}}");
        stripe.then(200, intent("requires_confirmation", ""))
                .thenReplays(500, ERROR)
                .then(200, intent("requires_confirmation", ""))
                .thenReplays(200, challenged)
                .then(200, intent("requires_capture", ""));
        assertThat(stateOf(stripe.<Operation>run((errand, then) -> connector.create(errand, order, then))))
                .isInstanceOf(Operation.Held.class);
        assertThat(stripe.keys()).containsSubsequence("k/1", "pi_1/confirm/1", "pi_1/confirm/2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        'latest_charge': {'status': 'failed', 'outcome': {'type': 'issuer_declined', 'reason': 'lost_card'}}                 | lost_card
        'latest_charge': {'status': 'failed', 'failure_code': 'card_declined', 'outcome': {'type': 'blocked', 'reason': 'r'}} | card_declined
        'cancellation_reason': 'abandoned'                                                                                   | authentication_required
        'cancellation_reason': null                                                                                          | canceled
        """)
    void aRepeatThatFindsItsIntentCanceledStillGivesTheCause(String fields, String code) {
        stripe.thenReplays(200, intent("requires_confirmation", "")).then(200, intent("canceled", ", " + fields));
        assertThat(stateOf(create("authorization", HOLD, 900, "USD", "cus_1:pm_1")))
                .isEqualTo(new Operation.Declined(code));
    }

    @Test
    void onlyATokenThatSaysSoIsChargedOffSession() {
        for (String token : List.of("cus_1:pm_1:off_session", "cus_1:pm_1")) {
            stripe.then(200, intent("requires_confirmation", "")).then(200, intent("requires_capture", ""));
            create("authorization", HOLD, 900, "USD", token);
        }
        assertThat(stripe.body(0)).isEqualTo(stripe.body(2));
        assertThat(List.of(stripe.body(1), stripe.body(3)))
                .containsExactly("off_session=true&expand[]=latest_charge", "expand[]=latest_charge");
    }

    @Test
    void anErrorAboutAParametersFormIsFinalAtOnce() {
        stripe.then(400, "{'error': {'code': 'parameter_invalid_integer'}}");
        assertThat(stateOf(create("refund", "shop:r:c1:r1:1", 900, "USD", "ch_1")))
                .isEqualTo(new Operation.Declined("parameter_invalid_integer"));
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
        stripe.then(status, body);
        assertThat(create("refund", "shop:r:c1:r1:1", 900, "USD", "ch_1")).isEqualTo(expected);
        stripe.thenReplays(status, body);
        boolean isStripesError = body.contains("error") && !body.contains("idempotency_error");
        assertThat(create("refund", "shop:r:c1:r1:1", 900, "USD", "ch_1"))
                .isEqualTo(isStripesError ? Failure.KEY_SPOILED : expected);
    }

    @ParameterizedTest
    @CsvSource({"500, k, ERROR_REPLAYED", "500, other, UNKNOWN", "400, other, UNKNOWN"})
    void aReplayCountsOnlyForTheKeyThatItNames(int status, String key, Failure expected) {
        stripe.then(status, NO_FUNDS, "idempotent-replayed", "true", "idempotency-key", key);
        assertThat(create("refund", "shop:r:c1:r1:1", 900, "USD", "ch_1")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {403, 409, 424, 429, 500, 502, 503, 504})
    void anyErrorThatIsStoredLeadsToAnAuthorizationsNextKey(int status) {
        stripe.thenReplays(status, ERROR)
                .then(200, intent("requires_confirmation", ""))
                .thenReplays(status, ERROR)
                .then(200, intent("requires_confirmation", ""))
                .then(200, intent("requires_capture", ""));
        assertThat(stateOf(create("authorization", HOLD, 900, "USD", "pm_1"))).isInstanceOf(Operation.Held.class);
        assertThat(stripe.keys()).containsSubsequence("k/1", "k/2", "pi_1/confirm/1", "pi_1/confirm/2");
    }

    @Test
    void eightConfirmationsThatStoredAnErrorDeclineTheCard() {
        stripe.then(200, intent("requires_confirmation", ""));
        IntStream.range(0, 8)
                .forEach(_ -> stripe.thenReplays(500, ERROR).then(200, intent("requires_confirmation", "")));
        stripe.then(200, intent("canceled", ""));
        assertThat(stateOf(create("authorization", HOLD, 900, "USD", "pm_1")))
                .isEqualTo(new Operation.Declined("provider_error"));
        assertThat(stripe.keys()).contains("pi_1/confirm/8");
    }

    @ParameterizedTest
    @CsvSource({"requires_capture, 0", "succeeded, 0", "canceled, 2"})
    void aCanceledHoldIsItsOrdersVoidOnlyIfNoOtherHasMoney(String other, int voids) {
        String charge = "{'id': 'ch_1', 'status': 'succeeded', 'payment_intent': %s}";
        stripe.then(
                200,
                "{'object': 'list', 'data': [%s, %s]}"
                        .formatted(
                                charge.formatted(intent("canceled", ", 'latest_charge': 'ch_1'")),
                                charge.formatted(intent(other, ", 'latest_charge': 'ch_1'"))));
        Object found = stripe.<List<Operation>>run((errand, then) -> connector.search(errand, "shop:v:c1::1", then));
        assertThat((List<?>) found).hasSize(voids);
    }

    @ParameterizedTest
    @CsvSource({
        "49, USD, false",
        "50, USD, true",
        "30, GBP, true",
        "17499, HUF, false",
        "955, KWD, false",
        "950, KWD, true"
    })
    void aCaptureMustBeLargeEnoughAndWhole(long amount, String currency, boolean isTaken) {
        assertThat(connector.canCapture(amount, currency)).isEqualTo(isTaken);
    }

    @Test
    void aLockIsWaitedOutAndIsNoThrottling() {
        for (int i = 0; i < 4; i++) {
            stripe.then(429, "{'error': {'code': 'lock_timeout'}}");
        }
        assertThat(create("refund", "shop:r:c1:r1:1", 900, "USD", "ch_1")).isEqualTo(Failure.BUSY);
    }

    @ParameterizedTest
    @CsvSource({"payout, MGA", "authorization, KWD", "refund, BHD"})
    void anAmountThatStripeCantExpressIsNeverRounded(String type, String currency) {
        assertThat(stateOf(create(type, "shop:p:ann:p1:1", 955, currency, "ann")))
                .isEqualTo(new Operation.Declined("amount_not_whole"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        'status': 'pending', 'balance_transaction': null     | Pending[]
        'status': 'pending', 'balance_transaction': 'txn_1'  | Succeeded[]
        'status': 'pending', 'balance_transaction': 'txn_1', 'pending_reason': 'insufficient_funds' | Pending[]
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
        charge                      | charge           | charge  |  1000 |    59 | ch_1 capture shop:c:c1::1 1000, txn_1:fee fee  59
        payment_refund              | refund           | refund  |  -400 |     0 | ch_1 refund shop:a:c1::1 400
        refund                      | refund           | refund  |  -400 |   -50 | ch_1 refund shop:a:c1::1 400, txn_1:fee fee_reversal  50
        adjustment                  | refund_failure   | refund  |   400 |     0 | ch_1 refund_failure shop:a:c1::1 400
        adjustment                  | refund_failure   | charge  |   400 |     0 | txn_1 stripe_adjustment  400
        adjustment                  | dispute          | charge  | -1000 |  1500 | txn_1 chargeback shop:c:c1::1 1000, txn_1:fee fee  1500
        adjustment                  | dispute_reversal | charge  |  1000 | -1500 | txn_1 chargeback_reversal shop:c:c1::1 1000, txn_1:fee fee_reversal  1500
        adjustment                  | other_adjustment |         |    70 |     0 | txn_1 stripe_adjustment  70
        adjustment                  | fee              |         |   -70 |     0 | txn_1 fee  70
        payout                      | payout           | payout  |  -700 |     0 | txn_1 bank_transfer  -700
        stripe_fee                  | fee              |         |   -20 |     0 | txn_1 fee  20
        stripe_fee                  | fee              |         |    20 |     0 | txn_1 fee_reversal  20
        financing_paydown           | financing        |         |   -91 |     0 | txn_1 stripe_financing_paydown  -91
        connect_collection_transfer | other            |         |   -91 |     0 | txn_1 stripe_connect_collection_transfer  -91
        payout_minimum_balance_hold | other            |         |  -500 |     0 | ''
        reserve_release             | other            |         |   500 |     0 | ''
        """)
    void aTransactionBecomesItsRows(String type, String category, String kind, long amount, long fee, String rows) {
        var transaction = Json.MAPPER
                .createObjectNode()
                .put("id", "txn_1")
                .put("type", type)
                .put("reporting_category", category)
                .put("amount", amount)
                .put("fee", fee)
                .put("currency", "usd");
        var source = Json.MAPPER.createObjectNode().put("id", "ch_1").put("object", kind);
        source.putObject("metadata").put("tpay_reference", HOLD);
        assertThat(Transactions.of(transaction, source).rows().stream()
                        .map(row ->
                                String.join(" ", row.id(), row.type(), row.reference(), Long.toString(row.amount())))
                        .collect(Collectors.joining(", ")))
                .isEqualTo(rows);
    }

    @ParameterizedTest
    @CsvSource({"payments, 1", "refund_and_dispute_prefunding, 1", "issuing, 0"})
    void aTopUpOfTheIssuingBalanceIsNotOurs(String balance, int rows) {
        var topUp = Json.MAPPER
                .createObjectNode()
                .put("id", "txn_1")
                .put("type", "topup")
                .put("amount", 5);
        assertThat(Transactions.of(topUp.put("balance_type", balance), topUp.path("source"))
                        .rows())
                .hasSize(rows);
    }

    private static String disputes(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(
                        "{'id': 'txn_%1$d', 'type': 'adjustment', 'reporting_category': 'dispute', 'amount': -5, 'source': {'object': 'dispute', 'charge': 'ch_%1$d'}}"
                                ::formatted)
                .collect(Collectors.joining(", ", "{'object': 'list', 'data': [", "]}"));
    }

    private Object transactions() {
        return stripe.<Connector.Page>run((errand, then) -> connector.transactions(errand, 0, 1, "", then));
    }

    @Test
    void aDisputeWhoseChargeCanNeverBeReadIsListedWithoutItsReference() {
        stripe.then(200, disputes(2))
                .then(404, "{'error': {'code': 'resource_missing'}}")
                .then(403, "{'error': {}}");
        assertThat(((Connector.Page) transactions()).transactions())
                .flatMap(Transaction::rows)
                .containsExactly(
                        new Transaction.Row("txn_1", "chargeback", "", "ch_1", "", 5),
                        new Transaction.Row("txn_2", "chargeback", "", "ch_2", "", 5));
        stripe.then(200, disputes(2)).then(502, "");
        assertThat(transactions()).isEqualTo(Failure.UNKNOWN);
    }

    @Test
    void aPageOfManyDisputesEndsEarly() {
        stripe.then(200, disputes(100));
        IntStream.range(0, 4).forEach(_ -> stripe.then(200, "{'object': 'charge', 'id': 'ch_1'}"));
        var page = (Connector.Page) transactions();
        assertThat(page.transactions()).hasSize(4);
        assertThat(page.next()).isEqualTo("txn_4");
    }

    @Test
    void onlyTheNewestHoldsAreListedAndTheOthersAreSearchedFor() {
        String held = intent("requires_capture", "");
        stripe.then(200, "{'object': 'list', 'data': [%s, %s]}".formatted(intent("succeeded", ""), held));
        assertThat(holdsAfter("7:0:pi_9")).isEqualTo(new OpenHolds(List.of(HOLD), "7:1:"));
        stripe.then(
                200,
                "{'object': 'search_result', 'data': [%s], 'next_page': null}"
                        .formatted(intent("requires_action", "")));
        assertThat(holdsAfter("7:1:")).isEqualTo(new OpenHolds(List.of(HOLD + "@pi_1"), "7:2:"));
        stripe.then(200, "{'object': 'search_result', 'data': [%s], 'next_page': 'a:b'}".formatted(held));
        assertThat(holdsAfter("7:2:")).isEqualTo(new OpenHolds(List.of(HOLD), "7:2:a:b"));
        stripe.then(200, "{'object': 'search_result', 'data': [], 'next_page': null}");
        assertThat(holdsAfter("7:2:a:b")).isEqualTo(new OpenHolds(List.of(), ""));
        assertThat(stripe.requests)
                .map(request -> URLDecoder.decode(request.target(), UTF_8))
                .containsExactly(
                        "/v1/payment_intents?limit=100&starting_after=pi_9&created[gte]=7",
                        "/v1/payment_intents/search?query=metadata['tpay_challengeable']:'true' AND -status:'succeeded' AND -status:'canceled' AND created<7&limit=100",
                        "/v1/payment_intents/search?query=status:'requires_capture' AND created<7&limit=100",
                        "/v1/payment_intents/search?query=status:'requires_capture' AND created<7&limit=100&page=a:b");
    }

    private Object holdsAfter(String cursor) {
        return stripe.<OpenHolds>run((errand, then) -> connector.holds(errand, cursor, then));
    }

    @Test
    void anAccountSettlesInItsDefaultCurrencyAndInThoseThatAreStated() {
        stripe.then(200, "{'object': 'account', 'id': 'acct_1', 'default_currency': 'usd'}")
                .then(200, "{'object': 'balance', 'livemode': false, 'available': [{'currency': 'cad'}]}");
        assertThat(stripe.<Connector.Account>run(connector::account))
                .isEqualTo(new Connector.Account("acct_1:test", Set.of("USD", "EUR")));
    }

    @Test
    void aTransferCountsOnlyOnTheMoneyFromCards() {
        stripe.then(
                200,
                "{'object': 'balance', 'pending': [{'currency': 'usd', 'amount': 7}],"
                        + " 'available': [{'currency': 'usd', 'amount': 900, 'source_types': {'card': 100, 'bank_account': 800}}]}");
        assertThat(stripe.<Connector.Balance>run((errand, then) -> connector.balance(errand, "USD", then)))
                .isEqualTo(new Connector.Balance(100, 7));
    }

    @Test
    void theTotalsHaveMoneyOfEverySourceAndCurrency() {
        stripe.then(
                200,
                "{'object': 'balance', 'pending': [{'currency': 'usd', 'amount': 7}, {'currency': 'isk', 'amount': 500}],"
                        + " 'available': [{'currency': 'usd', 'amount': 900, 'source_types': {'card': 100, 'bank_account': 800}}]}");
        assertThat(stripe.<Map<String, Long>>run(connector::totals)).isEqualTo(Map.of("USD", 907L, "ISK", 5L));
    }

    @Test
    void anEventCountsOnlyWithAFreshSignatureOfTheSecret() {
        Request event = event("t=1000,v1=00,v1=291d03e2e8ca99ce6b2dd4a86974b888822bbc53e44c7c5718da223c4c86d444");
        assertThat(connector.subjectOf(event, 1_300_000)).isEqualTo(Connector.Subject.NONE);
        assertThat(connector.subjectOf(event, 1_301_000)).isNull();
        assertThat(new StripeConnector("whsec_other", Set.of("EUR")).subjectOf(event, 1_000_000))
                .isNull();
        assertThat(new StripeConnector("", Set.of("EUR")).subjectOf(event, 1_000_000))
                .isNull();
        assertThat(connector.subjectOf(
                        event("t=1000,v0=291d03e2e8ca99ce6b2dd4a86974b888822bbc53e44c7c5718da223c4c86d444"), 1_000_000))
                .isNull();
    }

    private static Request event(String signature) {
        return new Request("POST", "/", Headers.of("stripe-signature", signature), "{}".getBytes(UTF_8));
    }

    @Test
    void settingsAreCheckedAndNoKeyIsRepeated() {
        assertThat(StripeSettings.in(_ -> "")).isNull();
        assertThat(settings("rk_live_abc", "eur, GBP"))
                .extracting(StripeSettings::isLive, StripeSettings::currencies)
                .containsExactly(true, Set.of("EUR", "GBP"));
        assertThat(settings("sk_test_abc", "").isLive()).isFalse();
        assertThatThrownBy(() -> settings("pk_test_abc", ""))
                .hasMessageContaining("sk_test_")
                .hasMessageNotContaining("abc");
        assertThatThrownBy(() -> settings("sk_test_abc", "euro")).hasMessageContaining("STRIPE_CURRENCIES");
        assertThat(settings("sk_test_abc", "").toString()).doesNotContain("abc");
    }

    private static StripeSettings settings(String key, String currencies) {
        Map<String, String> variables = Map.of("STRIPE_SECRET_KEY", key, "STRIPE_CURRENCIES", currencies);
        return Objects.requireNonNull(StripeSettings.in(name -> variables.getOrDefault(name, "")));
    }
}
