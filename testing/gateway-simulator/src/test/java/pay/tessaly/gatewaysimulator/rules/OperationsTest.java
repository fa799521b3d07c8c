package pay.tessaly.gatewaysimulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.OperationRecord;

class OperationsTest {
    private final Rig rig = new Rig();

    @Test
    void capturesAndRefundsStayWithinTheirParents() {
        String authorization = rig.authorize("a", 100, "tok").id();
        Rig.Call capture = rig.capture(authorization, 60);
        assertThat(capture.id()).matches("op_[0-9A-Za-z]{16}");
        assertThat(capture.json().path("currency").asString()).isEqualTo("USD");
        Rig.Call excess = rig.capture(authorization, 41);
        assertThat(excess.outcome()).isEqualTo("exceeds_authorization");
        assertThat(rig.refund(excess.id(), 1).outcome()).isEqualTo("capture_not_succeeded");
        assertThat(rig.refund(capture.id(), 50).outcome()).isEqualTo("succeeded");
        assertThat(rig.refund(capture.id(), 11).outcome()).isEqualTo("exceeds_capture");
        assertThat(rig.cancel(authorization).outcome()).isEqualTo("succeeded");
        assertThat(rig.capture(authorization, 1).outcome()).isEqualTo("authorization_voided");
        assertThat(rig.get("/v1/operations/" + authorization).json().path("captures"))
                .hasSize(3);
        assertThat(rig.feed()).hasSize(2);
        assertThat(rig.record()).noneMatch(OperationRecord::issuerDeclined);
        assertThat(rig.record().get(4))
                .extracting("checkout", "seller", "refund", "parent", "amount")
                .containsExactly("c1", "s1", "r1", capture.id(), 50L);
    }

    @Test
    void anAuthorizationTakesFiftyCaptures() {
        String authorization = rig.authorize("a", 100, "tok").id();
        for (int i = 0; i < 50; i++) {
            assertThat(rig.capture(authorization, 1).outcome()).isEqualTo("succeeded");
        }
        assertThat(rig.capture(authorization, 1).outcome()).isEqualTo("too_many_captures");
    }

    @Test
    void aPendingVoidBarsNothingAndAPendingCaptureOutlivesIt() {
        String authorization = rig.authorize("a", 100, "tok").id();
        rig.weather("{'async': 1, 'latency_ms': {'p50': 100}}");
        Rig.Call cancel = rig.cancel(authorization);
        rig.pass(150);
        assertThat(cancel.status()).isEqualTo(202);
        Rig.Call capture = rig.capture(authorization, 10);
        rig.pass(100);
        Rig.Call barred = rig.capture(authorization, 10);
        assertThat(capture.outcome()).isEqualTo("pending");
        rig.pass(1000);
        rig.weather("{}");
        assertThat(rig.get("/v1/operations/" + capture.id()).outcome()).isEqualTo("succeeded");
        assertThat(rig.get("/v1/operations/" + barred.id()).outcome()).isEqualTo("authorization_voided");
        assertThat(rig.record().get(2)).matches(each -> each.workEndUs() - each.workStartUs() == 200_000);
        assertThat(rig.callbacks).hasSize(3);
    }

    @Test
    void keysReplayUntilTheyAreForgotten() {
        rig.weather("{'latency_ms': {'p50': 100}}");
        Rig.Call first = rig.authorize("a", 100, "tok");
        rig.weather("{}");
        assertThat(rig.authorize("a", 100, "tok").status()).isEqualTo(409);
        rig.pass(100);
        assertThat(rig.authorize("a", 100, "tok").id()).isEqualTo(first.id());
        assertThat(rig.authorize("a", 101, "tok").status()).isEqualTo(422);
        assertThat(rig.authorize("a", 100, "other").status()).isEqualTo(422);
        rig.pass(600_000);
        assertThat(rig.authorize("a", 100, "tok").id()).isNotEqualTo(first.id());
        rig.send("PUT", "/sim/key-check", "", "{'enabled': false}");
        rig.authorize("a", 100, "tok");
        assertThat(rig.get("/v1/operations?reference=a").json().path("operations"))
                .hasSize(1);
        rig.pass(2000);
        assertThat(rig.get("/v1/operations?reference=a").json().path("operations"))
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            tok_decline,                issuer_declined, authorization_declined, authorization_declined, capture_not_succeeded
            tok_decline_capture,        succeeded, issuer_declined, issuer_declined, capture_not_succeeded
            tok_decline_second_capture, succeeded, succeeded,       issuer_declined, succeeded
            tok_decline_refund,         succeeded, succeeded,       succeeded,       issuer_declined
            tok_slow_capture,           succeeded, pending,         pending,         capture_not_succeeded
            """)
    void magicMethodsForceOutcomes(String method, String authorized, String first, String second, String refunded) {
        Rig.Call authorization = rig.authorize("a", 100, method);
        Rig.Call capture = rig.capture(authorization.id(), 1);
        assertThat(List.of(authorization, capture, rig.capture(authorization.id(), 1), rig.refund(capture.id(), 1)))
                .extracting(Rig.Call::outcome)
                .containsExactly(authorized, first, second, refunded);
    }

    @Test
    void aMagicTimeoutIsResolvedByReplay() {
        assertThat(rig.authorize("a", 100, "tok_timeout").status()).isZero();
        assertThat(rig.authorize("a", 100, "tok_timeout").outcome()).isEqualTo("succeeded");
        assertThat(rig.callbacks).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POST | /v1/voids           | nonsense                                                   | 400 | JSON
            POST | /v1/voids           | {'authorization': 'x'}                                     | 400 | reference
            POST | /v1/voids           | {'reference': 'r', 'authorization': 'op_7Kq2mXc91Lr0aZ5t'} | 404 | authorization
            POST | /v1/refunds         | {'reference': 'r', 'capture': 'x', 'amount': 1.5}          | 400 | amount
            POST | /v1/captures        | {'reference': 'r', 'authorization': 'x', 'amount': 1}      | 400 | metadata.seller
            GET  | /v1/settlements?limit=0 | {}                                                     | 400 | limit
            GET  | /sim/operations?page=-1 | {}                                                     | 400 | page
            PUT  | /sim/weather        | {'drop_request': 2}                                        | 400 | drop_request
            PUT  | /sim/weather        | {'dropped': 1}                                             | 400 | dropped
            PUT  | /sim/weather        | {'preset': 'sunny'}                                        | 400 | flaky
            PUT  | /sim/schedule       | {'timeline': [{'capacity_x': 1}]}                          | 400 | calls_per_s
            """)
    void badRequestsNameTheirCause(String method, String target, String body, int status, String cause) {
        Rig.Call call = rig.send(method, target, "k", body);
        assertThat(call.status()).isEqualTo(status);
        assertThat(call.json().path("detail").asString()).contains(cause);
        assertThat(rig.record()).isEmpty();
    }

    @Test
    void echoesLongAndAwkwardLabels() {
        String note = "\u20ac".repeat(500);
        String body =
                "{'reference': 'a,\\'b', 'destination': 's', 'amount': 1, 'currency': 'USD', 'metadata': {'payout': 'p', 'note': '%s'}}";
        assertThat(rig.send("POST", "/v1/payouts", "k", body.formatted(note))
                        .json()
                        .at("/metadata/note")
                        .asString())
                .isEqualTo(note);
        assertThat(rig.feed().getFirst()).contains(",payout,\"a,\"\"b\",,USD,1,2027-");
    }

    @Test
    void reversalsHappenOnceAndReachTheFeed() {
        String capture = rig.capture(rig.authorize("a", 100, "tok").id(), 60).id();
        rig.payout();
        String chargeback = "{'operation': '" + capture + "', 'amount': 20}";
        assertThat(rig.send("POST", "/sim/chargebacks", "", chargeback).status())
                .isEqualTo(200);
        assertThat(rig.send("POST", "/sim/chargebacks", "", chargeback).status())
                .isEqualTo(409);
        assertThat(rig.send("POST", "/sim/payout-returns", "", "{'count': 2}")
                        .json()
                        .path("operations"))
                .hasSize(1);
        assertThat(rig.feed().get(2)).contains("chargeback", capture + ",USD,20");
        assertThat(rig.feed().get(3)).contains("payout_return", "EUR,9");
        assertThat(rig.callbacks).hasSize(2);
    }

    @Test
    void lateFactsReachTheFeedAndAFailureLeavesItsRow() {
        String disputed = rig.capture(rig.authorize("a", 100, "tok").id(), 60).id();
        String failing = rig.capture(rig.authorize("b", 100, "tok").id(), 70).id();
        String payout = rig.payout().id();
        for (String call : List.of(
                "chargebacks {'operation': '" + disputed + "', 'amount': 20}",
                "chargeback-reversals {'count': 2}",
                "payout-returns {'operation': '" + payout + "', 'amount': 4}",
                "payout-returns {'operation': '" + payout + "'}",
                "failures {'operation': '" + failing + "'}",
                "fees {'currency': 'USD', 'amount': 3}",
                "bank-transfers {'currency': 'USD', 'amount': -30}",
                "unknown-rows {'currency': 'USD', 'amount': 8}")) {
            String[] parts = call.split(" ", 2);
            assertThat(rig.send("POST", "/sim/" + parts[0], "", parts[1]).status())
                    .as(call)
                    .isEqualTo(200);
        }

        assertThat(rig.feed())
                .extracting(row -> row.split(",")[2] + ' ' + row.split(",")[6])
                .containsExactly(
                        "capture 60",
                        "capture 70",
                        "payout 9",
                        "chargeback 20",
                        "chargeback_reversal 20",
                        "payout_return 4",
                        "payout_return 5",
                        "capture_failure 70",
                        "fee 3",
                        "bank_transfer -30",
                        "reserve_hold 8");
        assertThat(rig.feed().get(4)).contains(disputed);
        assertThat(rig.get("/v1/operations/" + failing).json().path("status").asString())
                .isEqualTo("declined");
        assertThat(rig.callbacks).hasSize(5);
    }

    @Test
    void breaksChangeOnlyRowsThatNobodyHasRead() {
        rig.payout();
        List<String> read = rig.feed();
        List<String> ids =
                new ArrayList<>(List.of(rig.payout().id(), rig.payout().id()));
        String kinds = "{'kinds': ['left_out', 'duplicate', 'wrong_amount', 'wrong_currency', 'extra']}";
        assertThat(rig.send("POST", "/sim/breaks", "", kinds).json().path("waiting"))
                .hasSize(3);
        ids.addAll(List.of(rig.payout().id(), rig.payout().id(), rig.payout().id()));
        String extra = rig.get("/sim/breaks").json().at("/planted/4/operation").asString();
        List<String> rows = rig.feed();
        assertThat(rows).startsWith(read.getFirst());
        assertThat(rows.subList(1, rows.size()))
                .extracting(row -> row.split(",")[1] + row.split(",")[5] + row.split(",")[6])
                .containsExactly(
                        ids.get(1) + "EUR9",
                        ids.get(1) + "EUR9",
                        ids.get(2) + "EUR10",
                        ids.get(3) + "USD9",
                        ids.get(4) + "EUR9",
                        extra + "EUR9");
        assertThat(rig.get("/v1/operations/" + extra).status()).isEqualTo(404);
        assertThat(rig.record()).hasSize(6);
    }
}
