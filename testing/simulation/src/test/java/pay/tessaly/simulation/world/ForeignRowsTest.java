package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import tools.jackson.databind.JsonNode;

/** The feed has a row under one of the cluster's references that no call explains. */
class ForeignRowsTest extends DoubtWorld {
    @ParameterizedTest
    @ValueSource(strings = {"a:order::1", "c:order:b:1", "c:order:nobody:1", "x:order:a:1"})
    void aCheckoutThatWaitsForItsShopHidesNone(String reference) {
        world.client().await("PUT", CHECKOUT + "?wait=5&until=authorized", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "manual", "legs": [
                 {"seller": "a", "amount": 1000}, {"seller": "b", "amount": 500}]}""");
        world.client().await("POST", CHECKOUT + "/legs/a/capture?wait=5", "{\"id\": \"parcel\"}");
        time.passMs(20_000);
        assertThat(breaks()).isEmpty();

        addRow("outside,capture,%s:%s,hold,USD,500,2027-01-07T09:30:00Z"
                .formatted(world.placement().orElseThrow().clusterName(), reference));

        assertThat(breaks()).containsExactly("missing_in_ledger");
    }

    @Test
    void aPayoutThatWasAnsweredAsDeclinedAndYetSettledIsABreak() {
        settleADeclinedPayout();

        assertThat(breaks()).containsExactly("declined_but_settled");
        assertThat(world.client().get("/v1/late-facts").path("late_facts")).isEmpty();
        assertBooks(1400, 1);

        String row = world.gateway().settlements().lines().toList().getLast();
        addRow(row.substring(row.indexOf(',') + 1).replace(",payout,", ",payout_failure,"));

        assertBooks(1500, 0);
    }

    @Test
    void aFailuresSecondRowIsABreak() {
        world.gateway()
                .control(
                        "POST",
                        "/sim/failures",
                        "{\"operation\": \"%s\"}"
                                .formatted(
                                        world.gateway().operations().getLast().id()));
        String row = world.gateway().settlements().lines().toList().getLast();
        Violation.unless(row.contains("capture_failure"), "the feed lacks the failure");

        addRow(row.substring(row.indexOf(',') + 1));

        assertThat(breaks()).containsExactly("duplicate");
        assertBooks(1500 - 2 * Long.parseLong(row.split(",", -1)[6]), 1);
    }

    @Test
    void aFailuresSecondRowIsABreakThoughItsCallWasAnsweredAsDeclined() {
        in("\"decline_payout\": 1", this::payOut);
        String row = "%s,payout%%s,%s:p:a:p:1,,USD,100,t"
                .formatted(
                        world.gateway().operations().getLast().id(),
                        world.placement().orElseThrow().clusterName());

        addRow(row.formatted("_failure"), row.formatted("_failure"), row.formatted(""));

        assertBooks(1600, 1);
    }

    @ParameterizedTest
    @CsvSource({"chargeback, chargeback_reversal", "chargeback_reversal, chargeback"})
    void aDisputeAndItsWinMayShareTheirId(String first, String second) {
        String[] capture =
                world.gateway().settlements().lines().toList().getLast().split(",", -1);
        String row = "dispute,%%s,%s,%s,USD,100,t".formatted(capture[3], capture[1]);

        addRow(row.formatted(first), row.formatted(second));

        assertBooks(1500, 0);
        assertThat(world.client()
                        .get("/v1/events")
                        .path("events")
                        .valueStream()
                        .filter(event -> event.path("type").asString().startsWith("chargeback."))
                        .map(event -> event.path("id")))
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({
        "capture_failure, 1",
        "capture_failure capture_failure, 2",
        "capture_failure capture, 0",
        "capture capture_failure, 0",
        "capture capture_failure capture_failure, 1"
    })
    void aDeclinedCapturesRowsMustComeInAPair(String types, int openBreaks) {
        order(CHECKOUT, "tok_decline_capture");
        time.passMs(20_000);
        OperationRecord declined = world.gateway().operations().stream()
                .filter(each -> "order".equals(each.checkout()) && "a".equals(each.seller()))
                .findFirst()
                .orElseThrow();
        String row = "%s,%%s,%s:c:order:a:1,%s,USD,1000,t"
                .formatted(declined.id(), world.placement().orElseThrow().clusterName(), declined.parent());
        List<String> all = List.of(types.split(" ", -1));
        for (int count = 1; count <= all.size(); count++) {
            addRow(all.stream().limit(count).map(row::formatted).toArray(String[]::new));
        }

        assertBooks(
                1500
                        + all.stream()
                                .mapToLong(type -> type.equals("capture") ? 1000 : -1000)
                                .sum(),
                openBreaks);
    }

    private void settleADeclinedPayout() {
        world.gateway()
                .rewriteAnswers((request, answer) -> isWrite(request)
                        ? json(200, new String(answer.body(), UTF_8).replace("succeeded", "declined"))
                        : answer);
        payOut();
        time.passMs(60_000);
        Violation.unless(status(PAYOUT).equals("failed"), "the payout wasn't declined");
    }

    private void assertBooks(long balance, int openBreaks) {
        JsonNode status = world.client().get("/v1/reconciliation");
        assertThat(List.of(
                        "/currencies/0/gateway",
                        "/currencies/0/ledger",
                        "/currencies/0/clearing",
                        "/feeds/0/balances/0/amount"))
                .extracting(figure -> status.at(figure).asLong())
                .containsOnly(balance);
        assertThat(status.path("open_breaks").asInt()).isEqualTo(openBreaks);
    }

    private void addRow(String... afterSeqs) {
        StringBuilder feed = new StringBuilder(world.gateway().settlements());
        for (String afterSeq : afterSeqs) {
            feed.append(feed.toString().lines().count())
                    .append(',')
                    .append(afterSeq)
                    .append('\n');
        }
        world.gateway().intercept(request -> pageOf(feed.toString(), request));
        time.passMs(30_000);
    }

    private List<String> breaks() {
        return world.client().get("/v1/reconciliation/breaks?status=all").findValuesAsString("cause");
    }
}
