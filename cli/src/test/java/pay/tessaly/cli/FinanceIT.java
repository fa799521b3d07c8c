package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cli.local.AdminClient.Answer;
import pay.tessaly.cluster.store.Records;
import tools.jackson.databind.JsonNode;

/** The finance team's calls and commands, on one cluster. Each test keeps to a currency of its own. */
class FinanceIT extends OnOneMarket {

    @Test
    void aRunPaysEachSellerOnceThoughANodeIsKilled() throws Exception {
        for (int cart = 0; cart < 40; cart++) {
            int first = cart * 50;
            sell(
                    "run" + cart,
                    "USD",
                    IntStream.range(first, first + 50)
                            .mapToObj(each -> "r" + each)
                            .toList());
        }
        market.tpay(0, "payout-hold", "place", "kyc", "--seller=r7", "--reason=papers missing");
        market.call("PUT", "/v1/sellers/r8/payouts/early?wait=30", "{'currency':'USD','amount':800}");
        assertThat(market.call("PUT", "/v1/sellers/r7/payouts/direct", "{'currency':'USD','amount':1}")
                        .path("reason")
                        .asString())
                .isEqualTo("held");

        weather("{\"latency_ms\": {\"p50\": 1000, \"p99\": 1500}}");
        market.call("PUT", "/v1/payout-runs/june", "{'currency':'USD','minimum':30}");
        market.await("/v1/payout-runs/june", run -> run.at("/pending/count").asInt(0) > 0);
        var victim = market.cluster.nodes().getLast().process();
        victim.kill();
        weather("{\"preset\": \"healthy\"}");
        victim.start();
        market.tpay(0, "payout-run", "start", "june", "--currency=usd", "--minimum=30");

        JsonNode run = market.get("/v1/payout-runs/june");
        assertThat(run.path("paid")).hasToString("{\"count\":1998,\"amount\":" + 1998 * 830 + "}");
        assertThat(run.path("held")).hasToString("{\"count\":1,\"amount\":830}");
        assertThat(market.get("/v1/accounts/gateway:clearing?currency=USD")
                        .path("credits")
                        .asLong())
                .isEqualTo(1998 * 830 + 800);
        assertThat(market.get("/v1/sellers/r9/payouts").path("payouts").findValuesAsString("id"))
                .containsExactly("run-june");
        assertThat(market.send("PUT", "/v1/payout-runs/june", "{'currency':'USD'}")
                        .status())
                .isEqualTo(409);
        assertThat(market.tpay(0, "payout-run", "list", "--json")).contains("\"id\":\"june\",\"status\":\"completed\"");
        assertThat(market.tpay(0, "verify")).endsWith("PASS\n");
    }

    @Test
    void aScheduledRunWaitsForAHoldOnAll() throws Exception {
        sell("scheduled", "CHF", List.of("k1", "k2", "k3"));
        market.call("PUT", "/v1/payout-holds/freeze", "{'reason':'an audit'}");
        market.tpay(0, "payout-run", "schedule", "often", "--currency=CHF", "--every-s=1");
        assertThat(market.tpay(0, "payout-run", "schedules")).contains("often");
        assertThat(market.tpay(0, "payout-hold", "list", "--all")).contains("freeze");
        JsonNode newest = market.await(
                "/v1/payout-runs?limit=1", page -> page.at("/runs/0").has("schedule"));
        String run = "/v1/payout-runs/" + newest.at("/runs/0/id").asString();
        market.call("DELETE", "/v1/payout-schedules/often", "");
        assertThat(market.get(run).path("on_hold").asBoolean()).isTrue();
        assertThat(market.get("/v1/sellers/k1/balances")
                        .at("/balances/0/payable")
                        .asLong())
                .isEqualTo(830);

        market.tpay(0, "payout-hold", "release", "freeze", "--all");
        assertThat(market.await(run, each -> each.has("finished_at"))
                        .at("/paid/count")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    void racingRemittancesTakeNoMoreThanIsHeld() throws Exception {
        sell("taxed", "GBP", IntStream.range(0, 10).mapToObj(each -> "t" + each).toList());
        List<Thread> racers = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            String path = "/v1/tax-remittances/race" + i;
            racers.add(Thread.startVirtualThread(() -> market.call("PUT", path, "{'currency':'GBP','amount':300}")));
        }
        for (Thread racer : racers) {
            racer.join();
        }

        assertThat(market.get("/v1/tax-remittances").findValuesAsString("status"))
                .hasSize(6)
                .filteredOn("posted"::equals)
                .hasSize(2);
        assertThat(market.tpay(1, "ledger", "remit-tax", "over", "--currency=GBP", "--amount=101"))
                .contains("exceeds_held");
        market.tpay(0, "ledger", "remit-tax", "rest", "--currency=GBP", "--amount=100");
        assertThat(market.get("/v1/accounts/platform:tax?currency=GBP")
                        .path("balance")
                        .asLong())
                .isZero();
        assertThat(market.get("/v1/accounts/platform:tax_remitted?currency=GBP")
                        .path("balance")
                        .asLong())
                .isEqualTo(700);
        assertThat(market.get("/v1/accounts/gateway:clearing?currency=GBP")
                        .path("credits")
                        .asLong())
                .isZero();
    }

    @Test
    void aStatementShowsSalesRefundsAndAdjustments() throws Exception {
        sell("007", "EUR", List.of("shop", "other"));
        market.call("PUT", "/v1/checkouts/007/refunds/half?wait=30", "{'seller':'shop','amount':500}");
        String[] adjust = {
            "ledger",
            "adjust",
            "shop",
            "fix",
            "--debit=platform:fees",
            "--credit=seller:shop:payable",
            "--currency=EUR",
            "--amount=25",
            "--reason==SUM(A1), \"oops\"",
            "--json"
        };
        assertThat(market.tpay(0, adjust)).contains("\"key\" : \"admin\"").isEqualTo(market.tpay(0, adjust));

        assertThat(market.get("/v1/checkouts/007/entries").findValuesAsString("kind"))
                .containsExactly("sale", "sale", "refund_reserved", "refund_paid");
        JsonNode three = market.get("/v1/checkouts/007/entries?limit=3");
        JsonNode last = market.get(
                "/v1/checkouts/007/entries?limit=3&after=" + three.path("next").asString());
        assertThat(three.findValuesAsString("kind")).containsExactly("sale", "sale", "refund_reserved");
        assertThat(last.findValuesAsString("kind")).containsExactly("refund_paid");
        assertThat(List.of(three, last))
                .map(page -> page.path("more").asBoolean())
                .containsExactly(true, false);
        String statement = "/v1/sellers/shop/statement?currency=EUR";
        JsonNode first = market.get(statement + "&limit=3");
        JsonNode second = market.get(statement + "&after=" + first.path("next").asString());
        assertThat(first.path("entries").findValuesAsString("payable")).containsExactly("830", "415", "415");
        assertThat(second.path("entries").findValuesAsString("payable")).containsExactly("440");
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        assertThat(market.get(statement + "&from=" + today.plusDays(2))
                        .at("/opening/payable")
                        .asLong())
                .isEqualTo(440);
        assertThat(market.get("/v1/trial-balance?as_of=" + today.minusDays(2)).path("currencies"))
                .isEmpty();

        market.send("PUT", "/v1/sellers/shop/adjustments/own", """
                {"debit": "platform:fees", "credit": "platform:adjustments", "currency": "EUR", "amount": 3, "reason": "ours"}""");
        assertThat(market.tpay(0, "ledger", "export", "--csv", "--amounts=major"))
                .contains(",\"own\",,EUR,platform:fees,0.03,0.00,\"ours\",\"");
        List<String> csv = market.tpay(0, "ledger", "statement", "shop", "--currency=EUR", "--csv")
                .lines()
                .toList();
        assertThat(csv).hasSize(7);
        assertThat(csv.get(1)).isEqualTo(",,opening_balance,,,,,EUR,,,,,0,0,0,0");
        assertThat(csv.get(2)).contains(",sale,\"'007\",").endsWith(",EUR,1000,100,70,830,830,0,0,0");
        assertThat(csv.get(3)).contains(",refund_reserved,").endsWith(",EUR,-500,-50,-35,-415,415,0,0,0");
        assertThat(csv.get(4)).contains(",refund_paid,").endsWith(",EUR,0,0,0,0,415,0,0,0");
        assertThat(csv.get(5)).endsWith(",adjustment,,\"fix\",,\"'=SUM(A1), \"\"oops\"\"\",EUR,0,-25,0,25,440,0,0,0");
        assertThat(csv.get(6)).isEqualTo(",,closing_balance,,,,,EUR,,,,,440,0,0,0");
        Answer page = market.send("GET", statement + "&format=csv&limit=3", "");
        String rest = market.send("GET", statement + "&format=csv&after=" + page.header("next-cursor"), "")
                .text();
        assertThat((page.text() + rest).lines()).isEqualTo(csv);
    }

    @Test
    void savedHeadsProveThatTheJournalOnlyGrew() throws Exception {
        sell("before", "JPY", List.of("v1"));
        market.tpay(0, "verify", "--save=heads.json");
        sell("after", "JPY", List.of("v1", "v2"));
        market.tpay(0, "verify", "--since=heads.json");

        Path heads = market.folder.resolve("heads.json");
        Files.writeString(heads, Files.readString(heads).replaceFirst("[0-9a-f]{64}", "0".repeat(64)));
        assertThat(market.tpay(1, "verify", "--since=heads.json")).contains("differs from the earlier head");
    }

    @Test
    void anEditOfOneReplicasFileIsFound() throws Exception {
        String adjustment =
                "{'debit':'platform:fees','credit':'platform:adjustments','currency':'NOK','amount':5,'reason':'honest'}";
        market.call("PUT", "/v1/sellers/e/adjustments/a", adjustment);
        // A verification makes each replica write its newest records out. A follower may need a second one.
        for (int attempt = 0; !edit("honest", "forged"); attempt++) {
            assertThat(attempt).isLessThan(5);
            market.tpay(0, "verify");
        }
        try {
            assertThat(market.tpay(1, "verify"))
                    .contains(": the replica on n2: ", " differs from the replica on ")
                    .doesNotContain(": the replica on n1: ", ": the replica on n3: ");
        } finally {
            edit("forged", "honest");
        }
    }

    /** Changes the first record of n2 that has this text, and mends its checksum, as a forger would. */
    private boolean edit(String from, String to) throws IOException {
        try (Stream<Path> files = Files.find(market.folder.resolve("n2"), 3, (path, _) -> path.endsWith("history"))) {
            for (Path file : files.toList()) {
                byte[] bytes = Files.readAllBytes(file);
                Decoder in = new Decoder(bytes, (int) Records.START, bytes.length);
                while (in.remaining() > 0) {
                    int start = bytes.length - in.remaining();
                    int stored = in.fixed32();
                    byte[] record = in.bytes();
                    String text = new String(record, StandardCharsets.ISO_8859_1);
                    if (text.contains(from)) {
                        byte[] forged = text.replace(from, to).getBytes(StandardCharsets.ISO_8859_1);
                        int salt = stored
                                ^ new Decoder(new Encoder()
                                                .checked(new Encoder().raw(record, 0, record.length))
                                                .toBytes())
                                        .fixed32();
                        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
                            out.seek(start);
                            out.write(new Encoder()
                                    .checked(new Encoder().raw(forged, 0, forged.length), salt)
                                    .toBytes());
                        }
                        return true;
                    }
                }
            }
        }
        return false;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            GET | /v1/sellers/s/statement | "" | currency
            GET | /v1/sellers/s/statement?currency=USD&from=2026-02-30 | "" | from
            GET | /v1/sellers/s/statement?currency=USD&from=2026-03-02&to=2026-03-01 | "" | to
            GET | /v1/sellers/s/payouts?after=nonsense | "" | after
            GET | /v1/trial-balance?as_of=9999-01-01 | "" | as_of
            PUT | /v1/payout-runs/r | {'currency':'USD','minimum':-1} | minimum
            PUT | /v1/payout-schedules/s | {'currency':'USD','every_s':0} | every_s
            PUT | /v1/payout-holds/h | {'reason':' '} | reason
            PUT | /v1/sellers/s/adjustments/a | {'debit':'gateway:clearing','credit':'platform:fees'} | debit
            PUT | /v1/sellers/s/adjustments/a | {'debit':'platform:fees','credit':'seller:t:payable'} | credit
            """)
    void badInputIsNamed(String method, String target, String body, String field) {
        Answer answer = market.send(method, target, body);

        assertThat(answer.status()).isEqualTo(422);
        assertThat(answer.detail()).startsWith(field + ' ');
    }

    /** Each seller earns 830, and 70 is tax. */
    private void sell(String id, String currency, List<String> sellers) {
        market.sell(id, currency, sellers, 100, 70);
    }

    private void weather(String json) throws InterruptedException {
        market.simulate("PUT", "/sim/weather", json);
    }
}
