package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.client.Refund;
import pay.tessaly.client.Tessaly;
import pay.tessaly.client.Wait;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One cluster's books, from the first break to a clean close. Each test leaves them reconciled for the next. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReconcileIT extends OnOneMarket {
    private static final String BREAKS = "/v1/reconciliation/breaks";

    @Test
    @Order(1)
    void lateFactsAreBookedOnceByCallbackOrByFeed() throws Exception {
        market.sell("late", "CHF", "told", "untold", "refunded", "paid");
        market.call("PUT", "/v1/checkouts/late/refunds/r1?wait=10", "{'seller':'refunded','amount':300}");
        market.call("PUT", "/v1/sellers/paid/payouts/p1?wait=10", "{'currency':'CHF','amount':600}");

        market.simulate("PUT", "/sim/weather", "{'duplicate_callback':1}");
        market.simulate("POST", "/sim/chargebacks", "{'operation':'" + operation("sale", "told") + "','amount':400}");
        market.simulate("PUT", "/sim/weather", "{'lose_callback':1}");
        for (String seller : List.of("untold", "refunded")) {
            market.simulate("POST", "/sim/chargebacks", "{'operation':'" + operation("sale", seller) + "'}");
        }
        market.simulate("POST", "/sim/payout-returns", "{'operation':'" + operation("payout_paid", "paid") + "'}");
        market.simulate("PUT", "/sim/weather", "{}");

        assertThat(market.tpay(1, "reconcile"))
                .containsPattern("over_refunded +chargeback +op_\\w+ +CHF 300 +refunded");
        assertThat(market.tpay(0, "late-facts", "--json").lines()).hasSize(4);
        assertThat(market.balance("seller:told:payable", "CHF")).isEqualTo(600);
        assertThat(market.balance("seller:untold:payable", "CHF")).isZero();
        assertThat(market.balance("seller:refunded:payable", "CHF")).isZero();
        assertThat(market.balance("seller:paid:payable", "CHF")).isEqualTo(1000);
        assertThat(market.get("/v1/sellers/paid/payouts/p1").path("status").asString())
                .isEqualTo("returned");
        assertThat(market.call("PUT", "/v1/checkouts/late/refunds/r2", "{'seller':'told','amount':601}")
                        .path("reason")
                        .asString())
                .isEqualTo("exceeds_captured");

        String id = market.get(BREAKS).at("/breaks/0/id").asString();
        long version = market.get(BREAKS).at("/breaks/0/version").asLong();
        assertThat(market.tpay(0, "breaks", "list")).containsPattern("(?m)open +" + version + '$');
        assertThat(market.tpay(
                        1, "breaks", "resolve", id, "--if-version=" + (version + 1), "--as=write_off", "--note=n"))
                .contains("changed");
        market.tpay(0, "breaks", "resolve", id, "--as=seller", "--note=refunded and disputed");
        market.call("POST", BREAKS + '/' + id + "/resolve", "{'resolution':'seller','note':'again'}");
        assertThat(market.send("POST", BREAKS + '/' + id + "/resolve", "{'resolution':'write_off','note':'n'}")
                        .status())
                .isEqualTo(409);
        assertThat(market.balance("seller:refunded:payable", "CHF")).isEqualTo(-300);
    }

    /** A payment that the cluster has never heard of is what a restore from a backup leaves. */
    @Test
    @Order(2)
    void eachBreakIsNamedThroughACrashAndAForgottenCheckoutHealsItsOwn() throws Exception {
        String forgotten = payBehindItsBack("forgotten");
        market.await("/v1/reconciliation", status -> status.path("in_flight").asInt() > 0);
        market.simulate(
                "POST", "/sim/breaks", "{'kinds':['left_out','extra','duplicate','wrong_amount','wrong_currency']}");
        market.sell("planted", "USD", "a", "b", "c", "d", "e", "f", "g");
        market.crash(1);
        JsonNode first = market.await(BREAKS, page -> page.toString().contains(forgotten))
                .path("breaks")
                .valueStream()
                .filter(each -> each.toString().contains(forgotten))
                .findFirst()
                .orElseThrow();
        assertThat(first.path("cause").asString()).isEqualTo("missing_in_ledger");
        market.call(
                "POST", BREAKS + '/' + first.path("id").asString() + "/resolve", "{'resolution':'seller','note':'n'}");
        market.sell("forgotten", "GBP", "lost");

        String report = market.tpay(1, "reconcile");

        Map<String, String> causes = Map.of("left_out", "missing_at_gateway", "extra", "missing_in_ledger");
        JsonNode open = market.get(BREAKS).path("breaks");
        assertThat(open.valueStream()
                        .map(each -> each.path("cause").asString()
                                + ' '
                                + each.path("gateway_operation").asString()))
                .hasSize(5)
                .containsExactlyInAnyOrderElementsOf(market.simulate("GET", "/sim/breaks", "")
                        .path("planted")
                        .valueStream()
                        .map(each -> causes.getOrDefault(
                                        each.path("kind").asString(),
                                        each.path("kind").asString())
                                + ' '
                                + each.path("operation").asString())
                        .toList());
        assertThat(report)
                .contains(open.findValuesAsString("gateway_operation"))
                .contains("The totals match");
        assertThat(market.get(BREAKS + '/' + first.path("id").asString())
                        .path("resolution")
                        .asString())
                .isEqualTo("matched");
        assertThat(market.balance("gateway:clearing", "GBP")).isEqualTo(-1000);
        assertThat(market.balance("seller:lost:payable", "GBP")).isEqualTo(1000);

        for (JsonNode each : open) {
            market.call(
                    "POST",
                    BREAKS + '/' + each.path("id").asString() + "/resolve",
                    "{'resolution':'write_off','note':'planted'}");
        }
        for (String currency : List.of("USD", "EUR", "CHF", "GBP")) {
            assertThat(market.balance("platform:suspense", currency))
                    .as(currency)
                    .isZero();
        }
    }

    @Test
    @Order(3)
    void aFileFromASpreadsheetIsComparedRowByRow() throws Exception {
        List<String> rows = new ArrayList<>(
                market.gateway().get("/v1/settlements").text().lines().toList());
        assertThat(market.tpay(0, "reconcile", save(rows))).endsWith("Reconciled.\n");

        String left = rows.remove(1).split(",")[1];
        rows.set(1, rows.get(1).replace(",1000,", ",1001,"));
        rows.set(2, rows.get(2).replace(",CHF,", ",EUR,"));
        rows.add(rows.get(3));
        rows.add("99,op_unknown,capture,x,,USD,5,");

        assertThat(market.tpay(1, "reconcile", save(rows)))
                .contains("Differences with the file: 5.", "wrong_amount", "wrong_currency", "duplicate")
                .containsPattern("missing_at_gateway +" + left)
                .containsPattern("missing_in_ledger +op_unknown");
    }

    @Test
    @Order(4)
    void noRowStopsTheFeedAndAFileWithEveryTypeReconciles() throws Exception {
        market.sell("eventful", "SEK", "won", "failed");
        market.simulate("POST", "/sim/unknown-rows", "{'currency':'SEK','amount':50}");
        String chargeback = market.simulate(
                        "POST", "/sim/chargebacks", "{'operation':'" + operation("sale", "won") + "'}")
                .at("/operations/0/id")
                .asString();
        market.simulate("POST", "/sim/chargeback-reversals", "{'operation':'" + chargeback + "','amount':400}");
        market.simulate("POST", "/sim/failures", "{'operation':'" + operation("sale", "failed") + "'}");
        market.simulate("POST", "/sim/fees", "{'currency':'SEK','amount':7}");
        market.simulate("POST", "/sim/bank-transfers", "{'currency':'SEK','amount':-1400}");
        market.await(
                "/v1/events?limit=1000",
                page -> page.findValuesAsString("type")
                        .containsAll(List.of(
                                "chargeback.reversed", "capture.failed", "fee.booked", "bank_transfer.booked")));

        assertThat(market.tpay(1, "reconcile")).containsPattern("unknown_row +unknown +op_\\w+ +SEK 50");
        String id = market.get(BREAKS).at("/breaks/0/id").asString();
        assertThat(market.send("POST", BREAKS + '/' + id + "/resolve", "{'resolution':'write_off','note':'n'}")
                        .status())
                .isEqualTo(422);
        market.tpay(0, "breaks", "resolve", id, "--as=write_off", "--direction=out", "--note=a reserve");

        assertThat(market.balance("seller:won:payable", "SEK")).isEqualTo(400);
        assertThat(market.balance("seller:failed:payable", "SEK")).isZero();
        assertThat(market.balance("gateway:clearing", "SEK")).isEqualTo(1057);
        assertThat(market.tpay(1, "reconcile"))
                .endsWith("NOT reconciled: the records agree, but gateway 1 is overdrawn by SEK 1057.\n");

        market.simulate("POST", "/sim/bank-transfers", "{'currency':'SEK','amount':1057}");
        List<String> rows =
                market.gateway().get("/v1/settlements").text().lines().toList();
        assertThat(market.tpay(0, "reconcile", save(rows))).endsWith("Reconciled.\n");
    }

    @Test
    @Order(5)
    void aGatewayThatStartsANewFeedRaisesNoBreak() throws Exception {
        long matched = market.get("/v1/reconciliation").path("matched").asLong();
        market.cluster.gateway().kill();
        market.call("PUT", "/v1/checkouts/afterwards", Market.order("USD", List.of("a", "b"), 0, 0));
        market.startGateway();
        market.sell("afterwards", "USD", "a", "b");

        JsonNode status = market.await(
                "/v1/reconciliation",
                now -> now.path("at_rest").asBoolean() && now.path("matched").asLong() >= matched + 2);

        assertThat(status.path("matched").asLong()).isEqualTo(matched + 2);
        assertThat(status.path("open_breaks").asLong()).isZero();
        assertThat(status.path("totals_match").asBoolean()).isTrue();
    }

    @Test
    @Order(6)
    void theCommandsAndTheClientShowWhatCameBack() throws Exception {
        market.sell("undone", "NOK", "repaid", "unpaid");
        market.call("PUT", "/v1/checkouts/undone/refunds/r?wait=10", "{'seller':'repaid','amount':300}");
        market.call("PUT", "/v1/sellers/repaid/payouts/p?wait=10", "{'currency':'NOK','amount':500}");
        market.simulate("POST", "/sim/failures", "{'operation':'" + operation("refund_paid", "repaid") + "'}");
        market.simulate("POST", "/sim/failures", "{'operation':'" + operation("sale", "unpaid") + "'}");
        market.simulate(
                "POST",
                "/sim/payout-returns",
                "{'operation':'" + operation("payout_paid", "repaid") + "','amount':25}");
        market.await("/v1/late-facts", page -> Collections.frequency(page.findValuesAsString("currency"), "NOK") == 3);

        assertThat(market.tpay(0, "checkout", "refunds", "undone"))
                .contains("FAILED_LATE")
                .containsPattern("succeeded +true +repaid");
        assertThat(market.tpay(0, "checkout", "timeline", "undone"))
                .containsPattern("unpaid +1000 +succeeded +true")
                .containsPattern("repaid +1000 +succeeded +op_");
        assertThat(market.tpay(0, "payout", "list", "repaid")).containsPattern("NOK +500 +25");
        try (Tessaly client = new Tessaly(market.cluster.nodeUrls(), market.secrets.adminKey())) {
            assertThat(client.listRefunds("undone"))
                    .extracting(Refund::failedLate)
                    .containsExactly(true);
            assertThat(client.getPayout("repaid", "p", Wait.NONE).returnedAmount())
                    .isEqualTo(25);
        }
    }

    @ParameterizedTest
    @Order(7)
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            422 | GET | /v1/reconciliation/breaks?status=new | ""
            422 | GET | /v1/reconciliation/breaks?after=b999-1 | ""
            422 | GET | /v1/late-facts?limit=0 | ""
            404 | GET | /v1/reconciliation/breaks/b0-1 | ""
            404 | POST | /v1/reconciliation/breaks/b1-999/resolve | {'resolution':'write_off','note':'n'}
            422 | POST | /v1/reconciliation/breaks/b1-1/resolve | {'resolution':'matched','note':'n'}
            422 | POST | /v1/reconciliation/breaks/b1-1/resolve | {'resolution':'seller','note':' '}
            """)
    void badInputIsRefused(int status, String method, String target, String body) throws InterruptedException {
        assertThat(market.send(method, target, body).status()).isEqualTo(status);
    }

    private String save(List<String> rows) throws IOException {
        return Files.writeString(
                        market.folder.resolve("settlements.csv"),
                        "\uFEFFMarch\r\n\r\n" + String.join("\r\n", rows).replace(',', ';'))
                .toString();
    }

    private String operation(String kind, String seller) throws InterruptedException {
        return market.get("/v1/journal")
                .path("entries")
                .valueStream()
                .filter(entry -> entry.path("kind").asString().equals(kind)
                        && entry.path("seller").asString().equals(seller))
                .findFirst()
                .orElseThrow()
                .path("gateway_operation")
                .asString();
    }

    /** Makes the calls that the cluster would make for this checkout, under the same keys. Returns the capture's id. */
    private String payBehindItsBack(String checkout) throws Exception {
        String cluster = market.get("/v1/cluster").path("cluster").asString();
        String hold = pay(
                "authorizations",
                cluster + ":a:" + checkout + "::1",
                "'currency':'GBP','payment_method':'tok','metadata':{'checkout':'" + checkout + "'}");
        return pay(
                "captures",
                cluster + ":c:" + checkout + ":lost:1",
                "'authorization':'" + hold + "','metadata':{'seller':'lost'}");
    }

    private String pay(String what, String reference, String fields) throws Exception {
        String body = ("{'reference':'" + reference + "','amount':1000," + fields + '}').replace('\'', '"');
        HttpRequest request = HttpRequest.newBuilder(market.cluster.gatewayUrl().resolve("/v1/" + what))
                .headers("Authorization", "Bearer " + market.secrets.gatewayKey(), "Idempotency-Key", reference)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return JsonMapper.shared()
                    .readTree(http.send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .path("id")
                    .stringValue();
        }
    }
}
