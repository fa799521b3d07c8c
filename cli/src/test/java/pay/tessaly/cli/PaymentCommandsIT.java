package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.client.Checkout;
import pay.tessaly.client.Debt;
import pay.tessaly.client.Era;
import pay.tessaly.client.Order;
import pay.tessaly.client.Payout;
import pay.tessaly.client.Refund;
import pay.tessaly.client.RefundNote;
import pay.tessaly.client.Tessaly;
import pay.tessaly.client.Wait;
import tools.jackson.databind.json.JsonMapper;

/** A newcomer's first commands, and the Java client, against {@code up}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PaymentCommandsIT {
    private static final String BUY = "checkout create %s --shopper u-1 --currency USD --token %s --leg %s";
    private static final Wait WAIT = Wait.untilFinal(Duration.ofMinutes(2));

    private Path folder;
    private Tpay up;
    private String urls;
    private String key;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException, InterruptedException {
        folder = temporary;
        up = Tpay.up(folder);
        urls = up.await("export TPAY_URL=(\\S+)\\s");
        key = up.await("export TPAY_KEY=(\\S+)\\s");
    }

    @AfterAll
    void stop() {
        up.close();
    }

    @Test
    void theLinesThatUpPrintsTakeAPaymentRefundItAndPayTheSeller() throws Exception {
        assertThat(tpay(0, up.await("./tpay (checkout create .*)\\n")))
                .containsPattern("status: +completed")
                .containsPattern("s-17 +2599 +260 +193 +captured");
        assertThat(tpay(0, up.await("./tpay (checkout refund .*)\\n"))).containsPattern("status: +succeeded");
        assertThat(tpay(0, up.await("./tpay (payout create .*)\\n"))).containsPattern("status: +paid");
        assertThat(tpay(0, up.await("./tpay (balance .*)\\n"))).containsPattern("USD +733 +0");

        assertThat(JsonMapper.shared()
                        .readTree(tpay(0, "balance seller:s-17:payable --currency usd --json"))
                        .path("balance")
                        .asLong())
                .isEqualTo(733);
        assertThat(tpay(1, "payout create s-17 greedy --currency USD --amount 734"))
                .contains("greedy ended as failed: insufficient_funds");
        assertThat(tpay(0, "payout list s-17 --json").lines()).hasSize(2);
    }

    @Test
    void aStuckCallIsListedAndOnlyATrueWordSettlesIt() throws Exception {
        try (Tpay slow = Tpay.start(
                folder, BUY.formatted("stuck", "tok_stuck_capture", "s-9:500").split(" "))) {
            SmallCluster.await(
                    "the capture is pending",
                    () -> tpay(0, "stuck list --for 0")
                            .lines()
                            .anyMatch(line -> line.contains("gateway_pending") && line.contains(":c:stuck:s-9:1")));
            String capture = tpay(0, "stuck list --for 0").replaceAll("(?s).*\\s(\\S+:c:stuck:s-9:1).*", "$1");

            assertThat(tpay(0, "stuck list --for 3600"))
                    .containsPattern("No payment has waited for 3600 s or more. Waiting for less: [1-9]");
            assertThat(tpay(0, "checkout stuck --for 3600")).contains("No checkout has waited for 3600 s", "--for 0");
            assertThat(tpay(1, "stuck settle " + capture + " --failed")).contains("only it can decide");
            assertThat(tpay(1, "stuck settle " + capture + " --succeeded op_typo"))
                    .contains("unknown at the gateway");
            tpay(1, BUY.formatted("refused", "tok_decline", "s-9:500"));
            String hold = capture.replace(":c:stuck:s-9:", ":a:refused::");
            assertThat(tpay(0, "stuck settle " + hold + " --failed")).containsPattern("status: +declined");
            slow.process().destroyForcibly();
        }
    }

    @Test
    void pendingFundsArePaidOutOnlyOnceTheyAreReleased() throws Exception {
        String legs = "s-30:1000:100 --leg s-31:500 --payable s-30=release --payable s-31=2999-01-01T00:00:00Z";
        assertThat(tpay(2, BUY.formatted("typo", "tok_visa", "s-30:1 --payable s-3=release")))
                .contains("no --leg");
        tpay(0, BUY.formatted("deferred", "tok_visa", legs));
        assertThat(tpay(0, "funds list s-31")).containsPattern("deferred +USD +500 +2999-01-01");
        try (Tessaly pay = new Tessaly(List.of(URI.create(urls.split(",", -1)[0])), key)) {
            pay.createRefund("deferred", "r-1", Era.FIRST, "s-30", 500, WAIT);
            assertThat(pay.getFunds("deferred", "s-30").amount()).isEqualTo(450);
            assertThat(pay.createPayout("s-30", "early", Era.FIRST, "USD", 1, WAIT)
                            .reason())
                    .isEqualTo("insufficient_funds");
            assertThat(tpay(0, "funds release deferred s-30")).containsPattern("released by: +call");
            assertThat(pay.releaseFunds("deferred", "s-30").releasedAt()).isNotNull();
            pay.createPayout("s-30", "all", Era.FIRST, "USD", 450, WAIT);
            pay.createRefund("deferred", "r-2", Era.FIRST, "s-30", 500, WAIT);

            List<Object> seen = new ArrayList<>();
            pay.forEachDebt(seen::add);
            pay.forEachPending("s-31", funds -> seen.add(funds.payableAt()));
            pay.exportJournal(Instant.EPOCH, Instant.now().plusSeconds(3600), entry -> seen.add(entry.kind()));
            assertThat(seen)
                    .contains(
                            new Debt("s-30", "USD", BigInteger.valueOf(450), BigInteger.ZERO),
                            Instant.parse("2999-01-01T00:00:00Z"),
                            "funds_drawn");
        }
        assertThat(tpay(0, "ledger debts")).containsPattern("s-30 +USD +450 +0");
        assertThat(tpay(0, "ledger export --from 2020-01-01 --csv"))
                .startsWith("posted_at,")
                .containsPattern("sale,.*,gateway:clearing,.*,\"gateway-1\",\r\n")
                .containsPattern("funds_released,.*,seller:s-30:pending,450,0");
    }

    @Test
    void aManualCheckoutIsCapturedOrCanceled() throws Exception {
        for (String id : List.of("kept", "dropped")) {
            assertThat(tpay(0, BUY.formatted(id, "tok_visa", "s-2:100 --manual")))
                    .containsPattern("status: +authorized");
        }
        tpay(0, "checkout capture kept");
        tpay(0, "checkout cancel dropped");
        assertThat(tpay(1, "checkout cancel kept")).contains("refund it instead");
        assertThat(tpay(0, "checkout get dropped")).containsPattern("reason: +canceled");
    }

    @Test
    void legsAreCapturedAndCanceledOneByOne() throws Exception {
        tpay(0, BUY.formatted("apart", "tok_visa", "s-21:1000:100:80 --leg s-22:500 --manual"));
        assertThat(tpay(0, "checkout capture apart --seller s-21 --capture-id p --amount 500"))
                .containsPattern("s-21 +1000 +100 +80 +captured +500 +50 +40");
        assertThat(tpay(1, "checkout capture apart")).contains("alone");
        assertThat(tpay(2, "checkout capture apart --amount 500")).contains("--seller");
        assertThat(tpay(0, "checkout cancel apart --seller s-22")).containsPattern("s-22 .* canceled");
    }

    @Test
    void everyCaptureThatIsSentCanBeRunAgain() throws Exception {
        tpay(0, BUY.formatted("halved", "tok_slow_capture", "s-23:1000 --leg s-24:1000 --manual"));
        String half = "checkout capture halved --seller s-23 --amount 500";
        assertThat(tpay(2, half + " --wait 0")).contains("needs --capture-id");
        assertThat(tpay(0, "checkout get halved")).containsPattern("s-23 .* pending");

        List<String> captures = List.of(half + " --capture-id p", "checkout capture halved --seller s-24 --amount 501");
        for (String capture : captures) {
            assertThat(tpay(3, capture + " --wait 0")).contains("Run the same command");
        }
        for (String capture : captures) {
            tpay(0, capture + " --wait 90");
        }
    }

    @Test
    void theExitStatusTellsDeclinedFromUnsettled() throws Exception {
        assertThat(tpay(1, BUY.formatted("no", "tok_decline", "s-3:100"))).contains("authorization_declined");
        assertThat(tpay(3, BUY.formatted("slow", "tok_stuck_capture", "s-3:100 --wait 1")))
                .contains("slow is saved, and still");
        assertThat(tpay(0, "checkout stuck --for 0")).containsPattern("slow .* gateway_");
        assertThat(tpay(0, "checkout timeline slow")).contains("Waiting for");
        assertThat(tpay(2, BUY.formatted("bad", "tok_visa", "s-3:12.50"))).contains("whole minor units");
    }

    @Test
    void anOutageIsExplainedAndThenEnds() throws Exception {
        String buy = BUY.formatted("outage", "tok_visa", "s-5:100");
        tpay(0, "sandbox weather outage");
        tpay(3, buy + " --wait 1");
        assertThat(tpay(0, "checkout timeline outage")).containsPattern("authorization +100 +open");
        tpay(0, "sandbox weather healthy");
        tpay(0, buy + " --wait 120");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "checkout get c --wait -1",
                "balance platform:fees",
                "payout-hold list",
                "cluster split",
                "balance s --url ftp://a"
            })
    void flagsThatCannotBeRightAreBadUsage(String line) throws Exception {
        Tpay.start(folder, Map.of("TPAY_KEY", key), line.split(" ")).expectExit(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"events", "ledger trial-balance", "keys create lost --scope metrics", "--version"})
    void outputThatIsLostIsNoSuccess(String line) throws Exception {
        tpay(0, BUY.formatted("heard", "tok_visa", "s-40:100"));
        String command = Tpay.inCheckout("tpay") + ' ' + line + " >/dev/full";

        assertThat(Tpay.startProgram("sh", folder, Map.of(), "-c", command).expectExit(3))
                .contains("can't be written")
                .doesNotContainPattern("next: \\S");
    }

    @Test
    void followingEventsEndsWithACursorOnASignal() throws Exception {
        tpay(0, BUY.formatted("heard", "tok_visa", "s-40:100"));
        Tpay following = Tpay.start(folder, "events", "--follow");
        following.await("(heard)");
        following.close();

        assertThat(following.expectExit(143)).contains("next: ");
    }

    @Test
    void aRunThatHasStartedAndCannotBeFollowedIsUnsettled() throws Exception {
        try (StubNode node = new StubNode(
                call -> StubNode.answer(call, call.getRequestMethod().equals("PUT") ? 202 : 401, "{}"))) {
            Map<String, String> settings = Map.of("TPAY_URL", node.url().toString(), "TPAY_KEY", key);
            assertThat(Tpay.start(folder, settings, "payout-run", "start", "r", "--currency=USD")
                            .expectExit(3))
                    .contains("the run has started");
        }
    }

    @Test
    void aCursorMayBeginAsAnOptionDoes() throws Exception {
        assertThat(tpay(1, "events --after -hX")).contains("not a cursor that this cluster gave out");
    }

    @Test
    void aCommandGoesOnTryingWhileNoNodeTakesConnections() throws Exception {
        long startedNanos = System.nanoTime();
        String nobody = Ports.random(3).nodeUrls().getFirst().toString();

        Tpay.start(folder, Map.of("TPAY_URL", nobody, "TPAY_KEY", key), "balance", "s")
                .expectExit(1);

        assertThat(Duration.ofNanos(System.nanoTime() - startedNanos)).isGreaterThan(Duration.ofSeconds(16));
    }

    @Test
    void elsewhereTheCommandsNeedTheExports() throws Exception {
        Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
        assertThat(Tpay.start(elsewhere, "balance", "s-0").expectExit(1)).contains("set TPAY_URL");
        Tpay.start(elsewhere, Map.of("TPAY_URL", urls, "TPAY_KEY", key), "balance", "s-0")
                .expectExit(0);
        assertThat(tpay(1, "balance s-0 --url " + urls))
                .as("the saved key isn't sent to an address that someone typed")
                .contains("set TPAY_KEY");
    }

    @Test
    void supportFindsAnOrderAndRefundsWhatRemains() throws Exception {
        tpay(
                0,
                "checkout create told --shopper teller --currency USD --token tok --leg t-2:500 --leg t-1:300 --metadata cart=7");
        tpay(0, "checkout refund told r --seller t-2 --amount 100 --reason late");
        assertThat(tpay(0, "checkout refund-all told f --seller t-2")).containsPattern("amount: +400");
        assertThat(tpay(0, "checkout refunds told")).containsPattern("r +succeeded +t-2 +100 +admin +late");
        assertThat(tpay(0, "checkout find --shopper teller")).containsPattern("told +completed +teller +USD +500");
        assertThat(tpay(2, "checkout find")).contains("--shopper");
        assertThat(tpay(1, BUY.formatted("poor", "tok_decline", "t-1:1")))
                .containsPattern("decline code: +issuer_declined");

        String operation = JsonMapper.shared()
                .readTree(tpay(0, "checkout timeline told --json"))
                .at("/operations/0/gateway_operation")
                .asString();
        String supportKey = tpay(0, "keys create desk --scope support")
                .lines()
                .filter(line -> line.startsWith("tpk_"))
                .findFirst()
                .orElseThrow();
        try (Tessaly desk =
                new Tessaly(Stream.of(urls.split(",")).map(URI::create).toList(), supportKey)) {
            Checkout found = desk.findByOperation(operation).checkouts().getFirst();
            assertThat(found.metadata()).isEqualTo(Map.of("cart", "7"));
            assertThat(found.legs()).extracting(Checkout.Leg::refunded).containsExactly(500L, 0L);
            assertThat(desk.refundAll("told", "g", Era.FIRST, RefundNote.because("lost"), WAIT)
                            .refunds())
                    .extracting(Refund::id, Refund::amount, Refund::key, Refund::refundReason)
                    .containsExactly(tuple("g.all-1", 300L, "desk", "lost"));
            assertThat(desk.refundAll("told", "h", Era.FIRST, RefundNote.NONE, WAIT)
                            .amount())
                    .isZero();
            assertThat(desk.listRefunds("told")).hasSize(3);
            assertThat(desk.findByShopper("teller", "").checkouts())
                    .extracting(Checkout::refunded)
                    .containsExactly(800L);
        }
    }

    @Test
    void theJavaClientChargesOnceThoughANodeIsKilled() throws Exception {
        int count = 200;
        Order order = new Order("u-2", "EUR", "tok_visa", List.of(new Order.Leg("s-4", 100, 10, 0)));
        try (Tessaly client =
                        new Tessaly(Stream.of(urls.split(",")).map(URI::create).toList(), key);
                ExecutorService shoppers = Executors.newFixedThreadPool(16)) {
            List<Future<Checkout>> checkouts = IntStream.range(0, count)
                    .mapToObj(i -> shoppers.submit(() -> client.createCheckout("java-" + i, Era.FIRST, order, WAIT)))
                    .toList();
            checkouts.get(count / 4).get();
            up.process()
                    .children()
                    .filter(child ->
                            List.of(child.info().arguments().orElseThrow()).contains("--name=n3"))
                    .findFirst()
                    .orElseThrow()
                    .destroyForcibly();
            for (Future<Checkout> checkout : checkouts) {
                assertThat(checkout.get().status()).isEqualTo(Checkout.Status.COMPLETED);
            }

            assertThat(client.createRefund("java-0", "r", Era.FIRST, "s-4", 100, WAIT)
                            .status())
                    .isEqualTo(Refund.Status.SUCCEEDED);
            assertThat(client.createPayout("s-4", "p", Era.FIRST, "EUR", 90, WAIT)
                            .status())
                    .isEqualTo(Payout.Status.PAID);
            assertThat(client.getBalance("seller:s-4:payable", "EUR").balance()).isEqualTo((count - 2) * 90);
        }
    }

    private String tpay(int status, String line) throws IOException, InterruptedException {
        return Tpay.start(folder, line.split(" ")).expectExit(status);
    }
}
