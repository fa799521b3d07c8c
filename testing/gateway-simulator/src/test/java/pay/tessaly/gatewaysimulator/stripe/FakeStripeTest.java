package pay.tessaly.gatewaysimulator.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;

import com.stripe.Stripe;
import com.stripe.StripeClient;
import com.stripe.exception.AuthenticationException;
import com.stripe.exception.CardException;
import com.stripe.exception.IdempotencyException;
import com.stripe.exception.SignatureVerificationException;
import com.stripe.exception.StripeException;
import com.stripe.model.BalanceTransaction;
import com.stripe.model.Charge;
import com.stripe.model.Dispute;
import com.stripe.model.PaymentIntent;
import com.stripe.model.Refund;
import com.stripe.model.Transfer;
import com.stripe.net.RequestOptions;
import com.stripe.net.Webhook;
import com.stripe.param.BalanceTransactionListParams;
import com.stripe.param.ChargeListParams;
import com.stripe.param.PaymentIntentCaptureParams;
import com.stripe.param.PaymentIntentConfirmParams;
import com.stripe.param.PaymentIntentCreateParams;
import com.stripe.param.PaymentIntentSearchParams;
import com.stripe.param.RefundCreateParams;
import com.stripe.param.RefundListParams;
import com.stripe.param.TransferCreateParams;
import com.stripe.param.TransferListParams;
import com.stripe.service.V1Services;
import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import pay.tessaly.gatewaysimulator.GatewayControl;
import pay.tessaly.gatewaysimulator.GatewayServer;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpServer;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/** Drives the fake with Stripe's own SDK, so that the fake and the connector can't share a mistake in a request's or an answer's form. */
@Timeout(120)
class FakeStripeTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final String KEY = "sk_test_fake";
    private static final String SECRET = "whsec_c2VjcmV0";

    private final FakeStripe fake = new FakeStripe(SECRET);
    private final GatewayServer server =
            new GatewayServer(ANY_PORT, 2, KEY, SECRET, Schedule.steady(Weather.INSTANT), fake);
    private final String base = "http://127.0.0.1:" + server.port();
    private final V1Services stripe = client(KEY);

    private V1Services client(String key) {
        Stripe.enableTelemetry = false;
        return StripeClient.builder()
                .setApiKey(key)
                .setApiBase(base)
                .setConnectBase(base)
                .setFilesBase(base)
                .setMeterEventsBase(base)
                .setMaxNetworkRetries(0)
                .build()
                .v1();
    }

    @BeforeEach
    void liftRates() throws Exception {
        control("PUT", "/sim/provider", "{'rate': 0, 'endpoint_rate': 0}");
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void anIntentIsHeldAndCapturedOnce() throws Exception {
        PaymentIntent made =
                stripe.paymentIntents().create(intent("pm_card_visa", 5000).build());
        assertThat(made.getStatus()).isEqualTo("requires_confirmation");
        var withCharge =
                PaymentIntentConfirmParams.builder().addExpand("latest_charge").build();
        PaymentIntent held = stripe.paymentIntents().confirm(made.getId(), withCharge);
        Charge charge = held.getLatestChargeObject();
        assertThat(held.getAmountCapturable()).isEqualTo(5000);
        assertThat(charge.getPaymentMethodDetails().getCard().getCaptureBefore() - charge.getCreated())
                .isEqualTo(604_800);
        assertUnexpected(() -> stripe.paymentIntents().confirm(made.getId()), "requires_capture");

        var part = PaymentIntentCaptureParams.builder()
                .setAmountToCapture(3000L)
                .putMetadata("late", "yes")
                .build();
        PaymentIntent sold = stripe.paymentIntents().capture(made.getId(), part);
        assertThat(List.of(sold.getAmountReceived(), sold.getAmountCapturable()))
                .containsExactly(3000L, 0L);
        assertUnexpected(() -> stripe.paymentIntents().capture(made.getId()), "succeeded");
        assertUnexpected(() -> stripe.paymentIntents().cancel(made.getId()), "succeeded");

        var ofGroup = ChargeListParams.builder()
                .setTransferGroup("g")
                .addExpand("data.payment_intent")
                .build();
        Charge listed = stripe.charges().list(ofGroup).getData().getFirst();
        assertThat(listed.getMetadata()).containsOnlyKeys("tpay_checkout");
        assertThat(listed.getPaymentIntentObject().getMetadata()).containsOnlyKeys("tpay_checkout", "late");
        assertThat(trueRecord())
                .extracting(OperationRecord::type, OperationRecord::amount, OperationRecord::checkout)
                .containsExactly(
                        tuple(OperationType.AUTHORIZATION, 5000L, "c1"),
                        tuple(OperationType.CAPTURE, 3000L, "c1"),
                        tuple(OperationType.FEE, 117L, null),
                        tuple(OperationType.VOID, 0L, "c1"));
    }

    @Test
    void aDeclineTakesTheCardFromTheIntent() throws Exception {
        String id = stripe.paymentIntents()
                .create(intent("pm_card_chargeDeclined", 900).build())
                .getId();
        CardException decline = catchThrowableOfType(
                CardException.class, () -> stripe.paymentIntents().confirm(id));
        assertThat(decline.getDeclineCode()).isEqualTo("generic_decline");
        assertThat(decline.getStripeError().getPaymentIntent().getPaymentMethod())
                .isNull();
        assertUnexpected(() -> stripe.paymentIntents().confirm(id), "requires_payment_method");
        assertThat(stripe.charges().retrieve(decline.getCharge()).getStatus()).isEqualTo("failed");
    }

    @Test
    void aChallengeHasNoChargeUntilItIsPassedAndACancelEndsIt() throws Exception {
        var challenged = intent("pm_card_authenticationRequired", 900)
                .setConfirm(true)
                .setReturnUrl("https://shop.invalid/back")
                .build();
        PaymentIntent passed = stripe.paymentIntents().create(challenged);
        assertThat(passed.getLatestCharge()).isNull();
        assertThat(pass(passed)).isEqualTo(303);
        assertThat(stripe.paymentIntents().retrieve(passed.getId()).getStatus()).isEqualTo("requires_capture");

        PaymentIntent canceled = stripe.paymentIntents().create(challenged);
        stripe.paymentIntents().cancel(canceled.getId());
        assertThat(pass(canceled)).isEqualTo(409);

        var unattended = intent("pm_card_authenticationRequired", 900)
                .setConfirm(true)
                .setErrorOnRequiresAction(true)
                .build();
        assertThat(refusal(() -> stripe.paymentIntents().create(unattended)).getCode())
                .isEqualTo("authentication_required");
    }

    @Test
    void aSecondConfirmationEndsTheFirstPageOfItsChallenge() throws Exception {
        var back = PaymentIntentConfirmParams.builder()
                .setReturnUrl("https://shop.invalid/back")
                .build();
        String id = stripe.paymentIntents()
                .create(intent("pm_card_authenticationRequired", 900).build())
                .getId();
        PaymentIntent first = stripe.paymentIntents().confirm(id, back);
        PaymentIntent second = stripe.paymentIntents().confirm(id, back);
        assertThat(List.of(pass(first), pass(second))).containsExactly(409, 303);
    }

    @Test
    void aCardServesOnceUnlessItIsSavedAndASavedOneMayNeedNoChallenge() throws Exception {
        sell("pm_1", 900);
        assertThat(refusal(() -> sell("pm_1", 900)).getStatusCode()).isEqualTo(400);
        var saved = intent("pm_card_authenticationRequiredSetupForOffSession", 900)
                .setCustomer(stripe.customers().create().getId())
                .setConfirm(true);
        assertThat(stripe.paymentIntents().create(saved.build()).getStatus()).isEqualTo("requires_action");
        assertThat(stripe.paymentIntents()
                        .create(saved.setOffSession(true).build())
                        .getStatus())
                .isEqualTo("requires_capture");
    }

    @Test
    void amountsThatNoCardTakesAreRefusedAndOnlyACallThatBeganIsStored() throws Exception {
        String id = stripe.paymentIntents()
                .create(intent("pm_card_visa", 900).setConfirm(true).build())
                .getId();
        var tiny = PaymentIntentCaptureParams.builder().setAmountToCapture(49L).build();
        assertThat(refusal(() -> stripe.paymentIntents().capture(id, tiny)).getCode())
                .isEqualTo("amount_too_small");
        assertThat(refusal(() -> stripe.paymentIntents()
                                .create(intent("pm_card_visa", 5124)
                                        .setCurrency("kwd")
                                        .build()))
                        .getStatusCode())
                .isEqualTo(400);
        assertThat(refusal(() -> stripe.paymentIntents()
                                .create(intent("pm_card_visa", 0).build(), key("k")))
                        .getCode())
                .isEqualTo("parameter_invalid_integer");
        assertThat(stripe.paymentIntents()
                        .create(intent("pm_card_visa", 900).build(), key("k"))
                        .getAmount())
                .isEqualTo(900);
    }

    @Test
    void theSearchForHoldsIsBehind() throws Exception {
        stripe.paymentIntents()
                .create(intent("pm_card_visa", 900).setConfirm(true).build());
        var held = PaymentIntentSearchParams.builder()
                .setQuery("status:'requires_capture' AND created<99999999999")
                .build();
        assertThat(stripe.paymentIntents().search(held).getData()).isEmpty();
    }

    @Test
    void theStaffAbandonOnlyACallThatStoredAnErrorAndMadeNothing() throws Exception {
        String charge = sell("pm_card_visa", 900).getLatestCharge();
        try (var control = new GatewayControl(URI.create(base), KEY)) {
            for (String fault : List.of("error_500_before", "error_500_after")) {
                control("PUT", "/sim/weather", "{'%s': 1}".formatted(fault));
                var asked = RefundCreateParams.builder()
                        .setCharge(charge)
                        .setAmount(100L)
                        .putMetadata("tpay_reference", fault);
                refusal(() -> stripe.refunds().create(asked.build()));
            }
            assertThat(List.of("error_500_before", "error_500_before", "error_500_after", "never_sent"))
                    .map(control::abandon)
                    .containsExactly(true, true, false, false);
        }
        assertThat(trueRecord())
                .filteredOn(each -> each.type() == OperationType.REFUND)
                .extracting(OperationRecord::status)
                .containsExactly(OperationStatus.SUCCEEDED, OperationStatus.DECLINED);
    }

    @Test
    void aKeyReplaysItsFirstAnswerUntilItIsForgotten() throws Exception {
        var asked = intent("pm_card_visa", 900).build();
        String id = stripe.paymentIntents().create(asked, key("k")).getId();
        stripe.paymentIntents().confirm(id);
        PaymentIntent again = stripe.paymentIntents().create(asked, key("k"));
        assertThat(again)
                .extracting(PaymentIntent::getId, PaymentIntent::getStatus)
                .containsExactly(id, "requires_confirmation");
        assertThat(again.getLastResponse().headers().firstValue("Idempotent-Replayed"))
                .contains("true");
        assertThatThrownBy(() -> stripe.paymentIntents()
                        .create(intent("pm_card_visa", 901).build(), key("k")))
                .isInstanceOf(IdempotencyException.class);
        control("PUT", "/sim/breaches", "{'key_ttl_ms': 0}");
        assertThat(stripe.paymentIntents().create(asked, key("k")).getId()).isNotEqualTo(id);
    }

    @Test
    void aStoredErrorIsReplayedEvenAfterItsRefundIsCompleted() throws Exception {
        String charge = sell("pm_card_visa", 900).getLatestCharge();
        var asked =
                RefundCreateParams.builder().setCharge(charge).setAmount(400L).build();
        control("PUT", "/sim/breaches", "{'error_completes_ms': 50}");
        control("PUT", "/sim/weather", "{'error_500_before': 1}");
        assertThat(refusal(() -> stripe.refunds().create(asked, key("r"))).getStatusCode())
                .isEqualTo(500);
        control("PUT", "/sim/weather", "{}");
        var ofCharge = RefundListParams.builder().setCharge(charge).build();
        while (stripe.refunds().list(ofCharge).getData().isEmpty()) {
            Thread.sleep(10);
        }
        assertThat(refusal(() -> stripe.refunds().create(asked, key("r"))).getStatusCode())
                .isEqualTo(500);
        assertThat(stripe.refunds().list(ofCharge).getData())
                .extracting(Refund::getAmount)
                .containsExactly(400L);
    }

    @Test
    void refundsStopAtTheChargeAndAtADispute() throws Exception {
        var all = RefundCreateParams.builder()
                .setPaymentIntent(sell("pm_card_visa", 900).getId());
        assertThat(stripe.refunds().create(all.setAmount(500L).build()).getStatus())
                .isEqualTo("succeeded");
        assertThat(refusal(() -> stripe.refunds().create(all.build()))
                        .getStripeError()
                        .getParam())
                .isEqualTo("amount");
        stripe.refunds().create(all.setAmount(400L).build());
        assertThat(refusal(() -> stripe.refunds().create(all.build())).getCode())
                .isEqualTo("charge_already_refunded");
        var disputed = RefundCreateParams.builder()
                .setPaymentIntent(sell("pm_card_createDispute", 900).getId())
                .build();
        assertThat(refusal(() -> stripe.refunds().create(disputed)).getCode()).isEqualTo("charge_disputed");
    }

    @Test
    void aTransferNeedsAvailableFunds() throws Exception {
        sell("pm_card_visa", 1000);
        control("PUT", "/sim/provider", "{'pending_ms': 86400000}");
        sell("pm_card_visa", 2000);
        assertThat(stripe.balance().retrieve().getAvailable().getFirst().getAmount())
                .isEqualTo(941);
        assertThat(stripe.balance().retrieve().getPending().getFirst().getAmount())
                .isEqualTo(1912);
        var asked = TransferCreateParams.builder()
                .setCurrency("usd")
                .setDestination("acct_ann")
                .setTransferGroup("p");
        assertThat(refusal(() -> stripe.transfers().create(asked.setAmount(942L).build()))
                        .getCode())
                .isEqualTo("balance_insufficient");
        Transfer paid = stripe.transfers().create(asked.setAmount(941L).build());
        assertThat(stripe.transfers()
                        .list(TransferListParams.builder().setTransferGroup("p").build())
                        .getData())
                .extracting(Transfer::getId)
                .containsExactly(paid.getId());
    }

    @Test
    void balanceTransactionsComeNewestFirstInPagesAndSomeComeLate() throws Exception {
        String charge = sell("pm_card_visa", 1000).getLatestCharge();
        control("POST", "/sim/chargebacks", "{'operation': '%s'}".formatted(charge));
        control("POST", "/sim/bank-transfers", "{'currency': 'USD', 'amount': -70}");
        control("PUT", "/sim/provider", "{'late_rows': 1, 'late_row_ms': 1000000000000}");
        sell("pm_card_visa", 2000);
        List<BalanceTransaction> rows = new ArrayList<>();
        var byTwos = BalanceTransactionListParams.builder()
                .setLimit(2L)
                .addExpand("data.source")
                .build();
        stripe.balanceTransactions().list(byTwos).autoPagingIterable().forEach(rows::add);
        assertThat(rows)
                .extracting(
                        BalanceTransaction::getReportingCategory,
                        BalanceTransaction::getAmount,
                        BalanceTransaction::getFee)
                .containsExactly(
                        tuple("payout", -70L, 0L), tuple("dispute", -1000L, 1500L), tuple("charge", 1000L, 59L));
        assertThat(((Dispute) rows.get(1).getSourceObject()).getCharge()).isEqualTo(charge);
    }

    @Test
    void aChargeIsConvertedUnlessTheAccountSettlesInItsCurrency() throws Exception {
        control("PUT", "/sim/provider", "{'currencies': ['usd', 'isk']}");
        assertThat(refusal(() -> stripe.paymentIntents()
                                .create(intent("pm_card_visa", 50_050)
                                        .setCurrency("isk")
                                        .build()))
                        .getStatusCode())
                .isEqualTo(400);
        for (String currency : List.of("isk", "eur")) {
            String id = stripe.paymentIntents()
                    .create(intent("pm_card_visa", 50_000)
                            .setCurrency(currency)
                            .setConfirm(true)
                            .build())
                    .getId();
            stripe.paymentIntents().capture(id);
        }
        assertThat(stripe.balanceTransactions().list().getData())
                .extracting(BalanceTransaction::getCurrency, BalanceTransaction::getAmount)
                .containsExactly(tuple("usd", 55_000L), tuple("isk", 50_000L));
        assertThat(trueRecord().getFirst().amount()).isEqualTo(500);
    }

    @Test
    void aHoldExpires() throws Exception {
        control("PUT", "/sim/provider", "{'hold_ms': 0}");
        String id = stripe.paymentIntents()
                .create(intent("pm_card_visa", 900).setConfirm(true).build())
                .getId();
        assertUnexpected(() -> stripe.paymentIntents().capture(id), "canceled");
    }

    @Test
    void racingWritesToOneIntentCaptureOnce() throws Exception {
        String id = stripe.paymentIntents()
                .create(intent("pm_card_visa", 900).setConfirm(true).build())
                .getId();
        control("PUT", "/sim/weather", "{'latency_ms': {'p50': 100, 'p99': 100}}");
        List<CompletableFuture<String>> races = IntStream.range(0, 6)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return stripe.paymentIntents().capture(id).getStatus();
                            } catch (StripeException refused) {
                                return refused.getCode();
                            }
                        },
                        Thread::startVirtualThread))
                .toList();
        assertThat(races.stream().map(CompletableFuture::join))
                .containsOnlyOnce("succeeded")
                .isSubsetOf("succeeded", "lock_timeout", "payment_intent_unexpected_state");
    }

    @Test
    void locksAndRatesRefuseBeforeTheKeyIsUsed() throws Exception {
        String id = stripe.paymentIntents()
                .create(intent("pm_card_visa", 900).build())
                .getId();
        control("PUT", "/sim/provider", "{'lock_timeouts': 1}");
        assertThat(refusal(() -> stripe.paymentIntents().confirm(id, key("c"))).getCode())
                .isEqualTo("lock_timeout");
        control("PUT", "/sim/provider", "{'lock_timeouts': 0}");
        assertThat(stripe.paymentIntents().confirm(id, key("c")).getStatus()).isEqualTo("requires_capture");
        control("PUT", "/sim/provider", "{'endpoint_rate': 1}");
        StripeException limited = refusal(() -> {
            while (true) {
                stripe.balance().retrieve();
            }
        });
        assertThat(limited)
                .extracting(StripeException::getStatusCode, StripeException::getCode)
                .containsExactly(429, "rate_limit");
    }

    @Test
    void refusesAWrongKeyAndAnUnknownParameter() {
        assertThatThrownBy(() -> client("sk_test_other").balance().retrieve())
                .isInstanceOf(AuthenticationException.class);
        var odd = intent("pm_card_visa", 900).putExtraParam("colour", "red").build();
        assertThat(refusal(() -> stripe.paymentIntents().create(odd)).getCode()).isEqualTo("parameter_unknown");
    }

    @Test
    void theSdkAcceptsAnEventsSignature() throws Exception {
        EventLoopGroup loops = EventLoops.create("test", 1);
        var events = new LinkedBlockingQueue<List<String>>();
        try (var node = HttpServer.start(loops, ANY_PORT, null, _ -> (request, respond) -> {
            events.add(List.of(
                    new String(request.body(), StandardCharsets.UTF_8),
                    String.valueOf(request.headers().get("stripe-signature"))));
            respond.accept(new Response(204, Headers.NONE, new byte[0]));
        })) {
            control(
                    "PUT",
                    "/sim/schedule",
                    "{'timeline': [{}], 'callbacks': ['http://127.0.0.1:%d']}".formatted(node.port()));
            control(
                    "POST",
                    "/sim/chargebacks",
                    "{'operation': '%s'}".formatted(sell("pm_card_visa", 900).getLatestCharge()));
            List<String> event = events.take();
            assertThat(Webhook.constructEvent(event.getFirst(), event.getLast(), SECRET)
                            .getType())
                    .isEqualTo("charge.dispute.funds_withdrawn");
            assertThatThrownBy(() -> Webhook.constructEvent(event.getFirst(), event.getLast(), SECRET + "x"))
                    .isInstanceOf(SignatureVerificationException.class);
        } finally {
            loops.shutdownGracefully();
        }
    }

    @Test
    void whatItSavesLoadsWhole() throws Exception {
        stripe.refunds()
                .create(
                        RefundCreateParams.builder()
                                .setPaymentIntent(sell("pm_card_visa", 900).getId())
                                .build(),
                        key("r"));
        var saved = new ByteArrayOutputStream();
        fake.save(new DataOutputStream(saved));
        var other = new FakeStripe(SECRET);
        other.load(new DataInputStream(new ByteArrayInputStream(saved.toByteArray())));
        assertThat(ControlJson.MAPPER.<JsonNode>valueToTree(other.stored))
                .isEqualTo(ControlJson.MAPPER.valueToTree(fake.stored));
        assertThat(other.stored.intents.values())
                .extracting(intent -> intent.refunds.size())
                .containsExactly(1);
    }

    private static PaymentIntentCreateParams.Builder intent(String card, long amount) {
        return PaymentIntentCreateParams.builder()
                .setAmount(amount)
                .setCurrency("usd")
                .setCaptureMethod(PaymentIntentCreateParams.CaptureMethod.MANUAL)
                .setPaymentMethod(card)
                .setTransferGroup("g")
                .putMetadata("tpay_checkout", "c1");
    }

    private PaymentIntent sell(String card, long amount) throws StripeException {
        return stripe.paymentIntents()
                .capture(stripe.paymentIntents()
                        .create(intent(card, amount).setConfirm(true).build())
                        .getId());
    }

    private static RequestOptions key(String key) {
        return RequestOptions.builder().setIdempotencyKey(key).build();
    }

    private static StripeException refusal(ThrowingCallable call) {
        return catchThrowableOfType(StripeException.class, call);
    }

    private static void assertUnexpected(ThrowingCallable call, String status) {
        StripeException refused = refusal(call);
        assertThat(refused.getCode()).isEqualTo("payment_intent_unexpected_state");
        assertThat(refused.getStripeError().getPaymentIntent().getStatus()).isEqualTo(status);
    }

    private List<OperationRecord> trueRecord() {
        List<OperationRecord> record = new ArrayList<>();
        try (var control = new GatewayControl(URI.create(base), KEY)) {
            control.dump(record::add);
        }
        return record;
    }

    private int pass(PaymentIntent challenged) throws Exception {
        return send(
                        "POST",
                        URI.create(challenged.getNextAction().getRedirectToUrl().getUrl())
                                        .getPath() + "/pass",
                        "")
                .statusCode();
    }

    private void control(String method, String path, String json) throws Exception {
        HttpResponse<String> answer = send(method, path, json.replace('\'', '"'));
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    }

    private HttpResponse<String> send(String method, String path, String body) throws Exception {
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(base + path))
                    .header("authorization", "Bearer " + KEY)
                    .method(method, HttpRequest.BodyPublishers.ofString(body))
                    .build();
            return http.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }
}
