package pay.tessaly.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static pay.tessaly.client.ScriptedNodes.HALF_A_BODY;
import static pay.tessaly.client.ScriptedNodes.HANG_UP;
import static pay.tessaly.client.ScriptedNodes.SILENCE;
import static pay.tessaly.client.ScriptedNodes.overloadedFor;
import static pay.tessaly.client.ScriptedNodes.problem;
import static pay.tessaly.client.ScriptedNodes.reply;

import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import pay.tessaly.client.ScriptedNodes.Line;
import pay.tessaly.client.ScriptedNodes.Seen;
import pay.tessaly.client.TessalyException.OutcomeUnknown;
import pay.tessaly.client.TessalyException.Rejected;
import pay.tessaly.client.TessalyException.Unavailable;

@Timeout(60)
class TessalyTest {
    private static final Order ORDER = new Order("u-1", "USD", "tok_1", List.of(new Order.Leg("s-1", 100, 10, 8)));
    private static final Retries QUICK = new Retries(
            Duration.ofSeconds(40), Duration.ofSeconds(2), Duration.ofMillis(5), Duration.ofMillis(20), true);

    /** Asks for a pause beyond any deadline here, which ends a call without waiting for the deadline. */
    private static final Line LONG_OVERLOAD = overloadedFor(3600);

    private ScriptedNodes nodes;
    private Tessaly client;

    @AfterEach
    void stop() {
        if (client != null) {
            client.close();
            nodes.close();
        }
    }

    @Test
    void repeatsTheSameRequestAtOtherNodesUntilTheAnswerIsDefinite() throws Exception {
        start(QUICK, problem(504, "outcome_unknown"), HANG_UP, SILENCE, HALF_A_BODY, checkout(200, "completed"));

        assertThat(create(Wait.NONE).status()).isEqualTo(Checkout.Status.COMPLETED);

        assertThat(nodes.seen).hasSizeGreaterThanOrEqualTo(5);
        assertThat(nodes.seen).extracting(Seen::request).containsOnly("PUT /v1/checkouts/c-1");
        assertThat(nodes.seen).extracting(Seen::body).containsOnly("""
                {"shopper":"u-1","currency":"USD","payment_method":"tok_1",\
                "legs":[{"seller":"s-1","amount":100,"fee":10,"tax":8}],"capture":"automatic","timeout_s":900}""");
        assertThat(nodes.seen.subList(0, 3)).extracting(Seen::port).doesNotHaveDuplicates();
    }

    @Test
    void aResumeIsRepeatedUntilAnotherCardIsDue() throws Exception {
        start(QUICK, reply(202, """
                {"id": "c-1", "status": "requires_action", "version": 1, "shopper": "u-1", "currency": "USD", "legs": [],
                 "retry_until": "2027-01-07T09:50:00.000Z",
                 "action": {"type": "redirect", "url": "https://bank/", "expires_at": "2027-01-07T09:40:00.000Z"}}"""), checkout(202, "requires_payment_method"), checkout(200, "compensated"));

        assertThat(client.resumeCheckout("c-1", Wait.untilFinal(Duration.ofSeconds(30)))
                        .status())
                .isEqualTo(Checkout.Status.REQUIRES_PAYMENT_METHOD);
        assertThat(nodes.seen).hasSize(2).allMatch(seen -> seen.request().startsWith("POST /v1/checkouts/c-1/resume"));
    }

    @Test
    void aProxysPageIsNoAnswer() throws Exception {
        start(
                QUICK,
                reply(200, "<h1>Back soon</h1>"),
                reply(200, "0"),
                reply(404, "no backend"),
                checkout(200, "completed"));

        assertThat(create(Wait.NONE).status()).isEqualTo(Checkout.Status.COMPLETED);
        assertThat(nodes.seen).hasSize(4);
    }

    @Test
    void aCallMayWaitForEver() throws Exception {
        Duration forever = ChronoUnit.FOREVER.getDuration();
        start(QUICK.withDeadline(forever), checkout(202, "pending"), checkout(200, "completed"));

        assertThat(create(Wait.untilFinal(forever)).status()).isEqualTo(Checkout.Status.COMPLETED);
    }

    @Test
    void aChangeIsSentAgainWithTheVersionThatItIsOffered() throws Exception {
        List<String> sent = new CopyOnWriteArrayList<>();
        start(QUICK, exchange -> {
            sent.add(exchange.getRequestHeaders().getFirst("Tpay-Settings-Version"));
            exchange.getResponseHeaders().add("Tpay-Settings-Version", sent.size() == 1 ? "7" : "9");
            (sent.getLast().equals("9") ? checkout(200, "completed") : problem(412, "old_settings")).play(exchange);
        });
        create(Wait.NONE);
        create(Wait.NONE);

        assertThat(sent).containsExactly("0", "7", "9", "0", "9");
    }

    @Test
    void allCopiesOfACallHaveOneIdAndTheNextCallAnother() throws Exception {
        start(QUICK, problem(504, "outcome_unknown"), checkout(200, "completed"));
        create(Wait.NONE);
        create(Wait.NONE);

        List<String> ids = nodes.seen.stream().map(Seen::id).toList();
        assertThat(ids.get(1)).isEqualTo(ids.get(0)).isNotEqualTo(ids.get(2));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ' ', textBlock = """
            https://bank.example/acs?md=4711|web https://bank.example/acs?md=4711%7Cweb
            https://bank.example/[a]?q={1}%#x#y https://bank.example/%5Ba%5D?q=%7B1%7D%25#x%23y
            https://[::1]:8443/acs?md=a%20b&c=d+e https://[::1]:8443/acs?md=a%20b&c=d+e
            """)
    void aChallengeMayHaveAnyUrlThatABrowserTakes(String given, String returned) throws Exception {
        start(QUICK, reply(202, """
                {"id": "c-1", "status": "requires_action", "version": 1, "shopper": "u-1", "currency": "USD", "legs": [],
                 "action": {"type": "redirect", "url": "%s", "expires_at": "2027-01-07T09:40:00.000Z"}}""".formatted(given)));

        assertThat(create(Wait.NONE).action().url()).hasToString(returned);
    }

    static Stream<Arguments> endings() {
        Line unknown = problem(504, "outcome_unknown");
        return Stream.of(
                ending(
                        "a refusal may be of a balancer's second copy",
                        OutcomeUnknown.class,
                        problem(503, "unavailable"),
                        LONG_OVERLOAD),
                ending("a refusal doesn't undo a 504", OutcomeUnknown.class, unknown, LONG_OVERLOAD),
                ending("nor a broken connection", OutcomeUnknown.class, HANG_UP, LONG_OVERLOAD),
                ending("nor silence", OutcomeUnknown.class, SILENCE, LONG_OVERLOAD),
                ending("a proxy's 503", OutcomeUnknown.class, reply(503, "<html>"), LONG_OVERLOAD),
                ending("a bad key", Rejected.class, problem(401, "unauthorized")),
                ending("a key revoked after a 504", OutcomeUnknown.class, unknown, problem(401, "unauthorized")),
                ending(
                        "an order may yet be sold",
                        OutcomeUnknown.class,
                        SILENCE,
                        problem(409, "checkout_not_completed")),
                ending("a leg may yet be sold", OutcomeUnknown.class, unknown, problem(409, "not_sold")),
                ending("room may be made", OutcomeUnknown.class, unknown, problem(409, "too_many_open")),
                ending("a zone may appear", OutcomeUnknown.class, unknown, problem(422, "unknown_zone")),
                ending("a code of a later release", OutcomeUnknown.class, unknown, problem(409, "new")),
                ending("the only copy is refused", Rejected.class, problem(409, "too_many_open")),
                ending("a conflict settles every copy", Rejected.class, unknown, problem(409, "id_reused")));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("endings")
    void saysWhetherAWriteMayHaveBeenSaved(String name, Class<?> expected, Line[] script) throws Exception {
        start(QUICK, script);
        assertThatThrownBy(() -> create(Wait.NONE)).isInstanceOf(expected);
        assertThat(nodes.seen).hasSize(script.length);
    }

    @Test
    void aRejectionCarriesItsCodeAndDetail() throws Exception {
        start(QUICK, problem(409, "id_reused"));
        assertThatThrownBy(() -> create(Wait.NONE))
                .hasMessage("it is id_reused")
                .isInstanceOfSatisfying(
                        Rejected.class, e -> assertThat(e.code()).isEqualTo("id_reused"));
    }

    @Test
    void aFailedReadIsNeverAnUnknownOutcome() throws Exception {
        start(QUICK, problem(504, "outcome_unknown"), LONG_OVERLOAD);
        assertThatThrownBy(() -> client.getCheckout("c-1", Wait.NONE)).isInstanceOf(Unavailable.class);
    }

    @Test
    void obeysRetryAfter() throws Exception {
        start(QUICK, overloadedFor(1), checkout(202, "pending"));
        create(Wait.NONE);
        assertThat(Duration.ofNanos(
                        nodes.seen.get(1).atNanos() - nodes.seen.get(0).atNanos()))
                .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void theDeadlineCutsAnAttemptShort() throws Exception {
        Duration hour = Duration.ofHours(1);
        start(new Retries(Duration.ofMillis(500), hour, hour, hour, true), SILENCE);
        assertThatThrownBy(() -> create(Wait.NONE)).isInstanceOf(OutcomeUnknown.class);
    }

    @Test
    void passesOverDeadNodes() throws Exception {
        start(QUICK, checkout(200, "completed"));
        nodes.stop(0);
        nodes.stop(2);
        for (int i = 0; i < 5; i++) {
            assertThat(create(Wait.NONE).status()).isEqualTo(Checkout.Status.COMPLETED);
        }
    }

    @Test
    void nothingIsSavedWhenNoNodeListens() throws Exception {
        start(QUICK.withDeadline(Duration.ofHours(1)).quickWhenUnreachable(), SILENCE);
        nodes.close();
        assertThatThrownBy(() -> create(Wait.NONE))
                .isInstanceOf(Unavailable.class)
                .hasMessageContaining("can't connect to http://127.0.0.1:");
    }

    @Test
    void followsASavedCheckoutWithReads() throws Exception {
        start(QUICK, checkout(202, "pending"), checkout(200, "authorized"), checkout(200, "completed"));
        assertThat(create(Wait.untilFinal(Duration.ofMinutes(5))).status()).isEqualTo(Checkout.Status.COMPLETED);
        assertThat(nodes.seen)
                .extracting(Seen::request)
                .containsExactly(
                        "PUT /v1/checkouts/c-1?wait=3.0",
                        "GET /v1/checkouts/c-1?wait=3.0",
                        "GET /v1/checkouts/c-1?wait=3.0");
    }

    @Test
    void aFailedWaitStillReturnsWhatWasSaved() throws Exception {
        start(QUICK, checkout(202, "pending"), LONG_OVERLOAD);
        assertThat(create(Wait.untilAuthorized(Duration.ofMinutes(5))).status()).isEqualTo(Checkout.Status.PENDING);
    }

    @Test
    void aCreateReturnsAtAChallengeAndAResumeWaitsThroughIt() throws Exception {
        String checkout = """
                {"id": "c-1", "version": 1, "shopper": "u-1", "currency": "USD", "legs": [], "three_d_secure": {}, "status": %s}""";
        Line challenged = reply(202, checkout.formatted("""
                "requires_action", "action": {"url": "https://bank.example/1", "expires_at": "2027-01-07T09:40:00.000Z"}"""));
        start(QUICK, reply(202, checkout.formatted("\"pending\"")), challenged, challenged, checkout(200, "completed"));
        Wait wait = Wait.untilFinal(Duration.ofMinutes(5));

        assertThat(create(wait).action()).extracting("url").hasToString("https://bank.example/1");
        assertThat(nodes.seen.getLast().request()).startsWith("GET").endsWith("&until=action");
        assertThat(client.resumeCheckout("c-1", wait).status()).isEqualTo(Checkout.Status.COMPLETED);
    }

    @Test
    void keepsAnIdInOneSegmentAndATotalExact() throws Exception {
        start(QUICK, reply(200, """
                {"account": "a", "currency": "USD", "debits": 0, "credits": 0, "balance": 18446744073709551617}"""));
        assertThat(client.getBalance("a/../b?c $1", "USD").balance()).isEqualTo(new BigInteger("18446744073709551617"));
        assertThat(nodes.seen.getFirst().request()).isEqualTo("GET /v1/accounts/a%2F..%2Fb%3Fc%20%241?currency=USD");
    }

    @Test
    void pausesGrowToTheirCapAndAreSpreadOut() {
        assertThat(pauses(1)).allMatch(ms -> ms <= 100).anyMatch(ms -> ms < 20).anyMatch(ms -> ms > 80);
        assertThat(pauses(3)).allMatch(ms -> ms <= 400).anyMatch(ms -> ms > 300);
        assertThat(pauses(5000)).allMatch(ms -> ms >= 0 && ms <= 3000).anyMatch(ms -> ms > 2000);
    }

    @Test
    void neverQuotesASecret() {
        assertThat(ORDER.toString()).doesNotContain("tok_1");
        assertThatThrownBy(() -> new Tessaly(List.of(URI.create("http://127.0.0.1:1")), "secret\n"))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageNotContaining("secret");
    }

    private static List<Long> pauses(int failures) {
        return Stream.generate(
                        () -> Retries.DEFAULT.pause(failures, Duration.ZERO).toMillis())
                .limit(1000)
                .toList();
    }

    private static Arguments ending(String name, Class<?> expected, Line... script) {
        return Arguments.of(name, expected, script);
    }

    private static Line checkout(int httpStatus, String status) {
        return reply(httpStatus, """
                {"id": "c-1", "status": "%s", "version": 1, "shopper": "u-1", "currency": "USD", "legs": [],
                 "a_later_field": true}""".formatted(status));
    }

    private void start(Retries retries, Line... script) throws IOException {
        nodes = new ScriptedNodes(3, script);
        client = new Tessaly(new Connection(nodes.urls(), "key", retries));
    }

    private Checkout create(Wait wait) throws TessalyException, InterruptedException {
        return client.createCheckout("c-1", Era.FIRST, ORDER, wait);
    }
}
