package pay.tessaly.cli.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.gatewaysimulator.GatewayServer;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Statement;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Protocol;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import picocli.CommandLine;
import tools.jackson.databind.node.ObjectNode;

/** The checks, on an adapter that passes calls on to the simulator and gets one thing wrong. */
class CarelessAdapterTest {
    private final Sandbox sandbox = CommandLine.populateCommand(new Sandbox(), "--token=tok_visa");
    private final EventLoopGroup loops = EventLoops.create("check", 1);
    private final GatewayServer gateway;

    CarelessAdapterTest() throws InterruptedException {
        gateway = new GatewayServer(
                new InetSocketAddress("127.0.0.1", 0), 1, "key", "whsec_Y2hlY2s=", Schedule.steady(Weather.INSTANT));
    }

    @AfterEach
    void stop() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        gateway.close();
    }

    private Adapter adapter(UnaryOperator<Request> inward, UnaryOperator<String> outward) {
        EventLoop loop = loops.next();
        var client = new HttpClient(loop, URI.create("http://127.0.0.1:" + gateway.port()), null, Protocol.NEGOTIATED);
        return new Adapter(
                (request, timeoutMs, then) -> loop.execute(() -> client.send(
                        inward.apply(request),
                        timeoutMs,
                        answer -> then.accept(new Response(
                                answer.status(),
                                answer.headers(),
                                outward.apply(answer.bodyText()).getBytes(UTF_8))))),
                "key",
                GatewayProfile.STANDARD,
                30_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/authorizations", "/v1/captures", "/v1/voids", "/v1/refunds", "/v1/payouts"})
    void keysAreTriedOnEveryCall(String path) {
        Adapter adapter = adapter(
                request -> request.target().equals(path)
                        ? withKey(request, UUID.randomUUID().toString())
                        : request,
                answer -> answer);

        assertThatThrownBy(new ProtocolChecks(adapter, sandbox)::idempotency)
                .hasMessageContaining("8 operations at " + path);
        assertThatThrownBy(new ProfileChecks(adapter, sandbox, 1, 10, 86_400_000)::keyTtl)
                .hasMessageContaining("a key gave");
    }

    @ParameterizedTest
    @ValueSource(strings = {"authorization", "capture", "void", "refund", "payout"})
    void theSearchIsTriedOnEveryType(String type) {
        Adapter adapter = adapter(
                request -> request,
                answer -> answer.startsWith("{\"operations\"") && answer.contains("\"type\":\"" + type + '"')
                        ? "{\"operations\":[]}"
                        : answer);

        assertThatThrownBy(new ProfileChecks(adapter, sandbox, 1, 10, 86_400_000)::searchLag)
                .hasMessageContaining("the search missed");
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 404})
    void anyOfTheStatusesOfARejectionPasses(int status) {
        Adapter strict = adapter(request -> request, answer -> answer);
        Adapter other = new Adapter(
                (request, timeoutMs, then) -> strict.endpoint()
                        .send(
                                request,
                                timeoutMs,
                                answer -> then.accept(
                                        answer.status() == 422
                                                ? new Response(status, Headers.JSON, answer.body())
                                                : answer)),
                strict.key(),
                strict.profile(),
                strict.timeoutMs());

        var checks = new ProtocolChecks(other, sandbox);
        assertThat(List.of(checks.idempotency(), checks.rejections()))
                .extracting(Finding::verdict)
                .containsOnly(Finding.Verdict.PASSED);
    }

    @Test
    void anAdapterThatStatesOneCaptureIsHeldToThat() {
        sandbox.oneCapture = true;
        gateway.state(Statement.ofAccount(null, true));
        Adapter right = adapter(request -> request, answer -> answer);
        var checks = new ProtocolChecks(right, sandbox);
        assertThat(List.of(
                        checks.limitsOfOneCapture(),
                        checks.voids(),
                        checks.idempotency(),
                        checks.settlements(),
                        new HoldsCheck(right, sandbox).run()))
                .extracting(Finding::verdict)
                .containsOnly(Finding.Verdict.PASSED);

        Adapter forgetful = adapter(request -> request, answer -> answer.replaceAll(",\"reason_9\":\"8+\"", ""));
        assertThatThrownBy(new ProtocolChecks(forgetful, sandbox)::limitsOfOneCapture)
                .hasMessageContaining("was shown as");

        sandbox.oneCapture = false;
        assertThatThrownBy(checks::limits).hasMessageContaining("a second capture");
        gateway.state(Statement.TRUTH);
        assertThatThrownBy(checks::limitsOfOneCapture).hasMessageContaining("although one_capture is stated");
    }

    @Test
    void theLongestKeysAndReferencesMustBeKeptWhole() {
        Adapter shortKeys = adapter(
                request -> request.method().equals("POST")
                        ? withKey(
                                request,
                                String.valueOf(request.headers().get("idempotency-key"))
                                        .replaceAll("(.{127}).+", "$1"))
                        : request,
                answer -> answer);
        Adapter shortReferences =
                adapter(request -> request, answer -> answer.replaceAll("(check:[^\"]{193})[^\"]+", "$1"));

        assertThatThrownBy(new ProtocolChecks(shortKeys, sandbox)::lengths).hasMessageContaining("got status 422");
        assertThatThrownBy(new ProtocolChecks(shortReferences, sandbox)::lengths)
                .hasMessageContaining("was shown as");
        assertThat(new ProtocolChecks(adapter(request -> request, answer -> answer), sandbox)
                        .lengths()
                        .verdict())
                .isEqualTo(Finding.Verdict.PASSED);
    }

    @Test
    void everyOtherCheckUsesThemToo() {
        Adapter dropsLongKeys = adapter(
                request ->
                        String.valueOf(request.headers().get("idempotency-key")).length() > 127
                                ? withKey(request, UUID.randomUUID().toString())
                                : request,
                answer -> answer);
        Adapter cutsItsFeed = adapter(request -> request, answer -> answer.replaceAll("(,check:[^,]{193})[^,]+", "$1"));

        assertThatThrownBy(new ProtocolChecks(dropsLongKeys, sandbox)::idempotency)
                .hasMessageContaining("8 operations");
        assertThatThrownBy(new ProtocolChecks(cutsItsFeed, sandbox)::settlements)
                .hasMessageContaining("differs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"authorization", "capture", "void", "refund", "payout"})
    void everyTypeIsReadByItsId(String type) {
        AtomicBoolean isRead = new AtomicBoolean();
        Adapter adapter = adapter(
                request -> {
                    isRead.set(request.target().startsWith("/v1/operations/"));
                    return request;
                },
                answer -> isRead.get() && answer.contains("\"type\":\"" + type + '"') ? "{}" : answer);

        assertThatThrownBy(new ProtocolChecks(adapter, sandbox)::lengths).isInstanceOf(Breach.class);
    }

    private Finding checkClosing(UnaryOperator<Request> inward, UnaryOperator<String> outward) {
        Adapter plain = adapter(inward, outward);
        GatewayProfile closing = plain.profile().with(Set.of(GatewayProfile.Feature.CLOSES_KEYS));
        return new ClosingCheck(new Adapter(plain.endpoint(), plain.key(), closing, plain.timeoutMs()), sandbox, 10)
                .run();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/authorizations", "/v1/captures", "/v1/voids", "/v1/refunds", "/v1/payouts"})
    void aClosedKeyMustBeBarredForEveryCall(String path) {
        UnaryOperator<Request> barsAnotherKey = request -> request.target().equals(path)
                ? withKey(
                        request,
                        String.valueOf(request.headers().get("idempotency-key")).replace("check", "other"))
                : request;

        assertThatThrownBy(() -> checkClosing(barsAnotherKey, answer -> answer))
                .hasMessageFindingMatch("must get internal_error|beside its key's closing");
    }

    @Test
    void aClosingMustShowTheOperationAndNameItsKey() {
        assertThat(checkClosing(request -> request, answer -> answer).verdict()).isEqualTo(Finding.Verdict.PASSED);
        assertThatThrownBy(() -> checkClosing(
                        request -> request,
                        answer -> answer.replaceAll("(\"closed\":[^,]+),.*", "$1,\"operations\":[]}")))
                .hasMessageContaining("didn't show");
        assertThatThrownBy(() -> checkClosing(request -> request, answer -> answer.replace("\"closed\"", "\"key\"")))
                .hasMessageContaining("`closed`");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            , "passed_at": "2020-01-07T09:30:00+01:00" | PASSED
            , "other": 1                               | has no passed_at
            , "passed_at": 1578385800                  | RFC 3339
            , "passed_at": "2920-01-07T09:30:00Z"      | in the future
            """)
    void aPassMustBeDatedByARightClock(String field, String expected) {
        byte[] passed = ("{\"type\": \"authorization\", \"status\": \"succeeded\"" + field + '}').getBytes(UTF_8);
        var adapter = new Adapter(
                (_, _, then) -> then.accept(new Response(200, Headers.JSON, passed)),
                "key",
                GatewayProfile.STANDARD,
                1);
        String said;
        try {
            said = new PassCheck(adapter, "au_1").run().toString();
        } catch (Breach breach) {
            said = breach.getMessage();
        }

        assertThat(said).contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"references":[$1]}            | PASSED
            {"references":[]}              | lacks an authorization
            {"holds":[$1]}                 | no list `references`
            {"references":[$1],"next":"0"} | never ends
            """)
    void openAuthorizationsMustBeListed(String served, String expected) {
        Adapter adapter =
                adapter(request -> request, answer -> answer.replaceAll("^\\{\"references\":\\[(.*)]}$", served));
        String said;
        try {
            said = new HoldsCheck(adapter, sandbox).run().toString();
        } catch (Breach breach) {
            said = breach.getMessage();
        }

        assertThat(said).contains(expected);
    }

    @Test
    void anAdapterThatListsNoneIsLimited() {
        Adapter adapter = adapter(request -> Request.get("/v1/none", request.headers()), answer -> answer);

        assertThat(new HoldsCheck(adapter, sandbox).run().verdict()).isEqualTo(Finding.Verdict.LIMITED);
    }

    @Test
    void anIdMayHave255CharactersAndNoMore() {
        Order order = sandbox.authorization();
        ObjectNode made =
                (ObjectNode) adapter(request -> request, answer -> answer).make(order);

        assertThat(order.own(made.put("id", "x".repeat(255)))).isEqualTo(made);
        assertThatThrownBy(() -> order.own(made.put("id", "x".repeat(256)))).hasMessageContaining("256 characters");
    }

    @ParameterizedTest
    @CsvSource({"limit=10000, limit=2, full page", "limit=1$, limit=10000, more rows than its limit"})
    void aPageMustHaveTheRowsThatWereAskedFor(String asked, String served, String breach) {
        Adapter careless = adapter(
                request -> request.method().equals("GET")
                        ? Request.get(request.target().replaceAll(asked, served), request.headers())
                        : request,
                answer -> answer);

        assertThatThrownBy(new ProtocolChecks(careless, sandbox)::settlements).hasMessageContaining(breach);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/authorizations", "/v1/captures", "/v1/refunds", "/v1/payouts"})
    void aReferenceMustNotPassForAKey(String path) {
        Adapter byReference = adapter(
                request -> request.target().equals(path)
                        ? withKey(
                                request,
                                Adapter.json(request.body())
                                        .path("reference")
                                        .asString()
                                        .substring(0, 99))
                        : request,
                answer -> answer);

        assertThatThrownBy(new ProtocolChecks(byReference, sandbox)::idempotency)
                .hasMessageContaining("the old operation at " + path);
    }

    /** No capture of the second hold is sent on before another has come. */
    @Test
    void aHoldsCapturesAreTriedAtOnce() {
        AtomicInteger holds = new AtomicInteger();
        CountDownLatch together = new CountDownLatch(2);
        Adapter plain = adapter(
                request -> request,
                answer -> together.getCount() == 0 ? answer.replace("succeeded", "declined") : answer);
        Adapter locking = new Adapter(
                (request, timeoutMs, then) -> {
                    holds.addAndGet(request.target().equals("/v1/authorizations") ? 1 : 0);
                    if (holds.get() > 1 && request.target().equals("/v1/captures")) {
                        together.countDown();
                        assertThatCode(() -> assertThat(together.await(1, TimeUnit.MINUTES))
                                        .isTrue())
                                .doesNotThrowAnyException();
                    }
                    plain.endpoint().send(request, timeoutMs, then);
                },
                plain.key(),
                plain.profile(),
                plain.timeoutMs());

        assertThatThrownBy(new ProtocolChecks(locking, sandbox)::limits)
                .hasMessageContaining("several captures at once");
    }

    @Test
    void aChargebacksRowMustHaveItsCapturesReference() {
        Adapter bare = adapter(request -> request, answer -> answer.replaceAll(",chargeback,[^,]*,", ",chargeback,,"));
        takeBackACapture(bare, "/sim/chargebacks", "chargeback");

        assertThatThrownBy(new DisputeCheck(new ProtocolChecks(bare, sandbox))::run)
                .hasMessageContaining("lacks that capture's reference");
    }

    @Test
    void aLateFailureMustHaveItsRow() {
        Adapter plain = adapter(request -> request, answer -> answer);
        Adapter careless =
                adapter(request -> request, answer -> answer.replaceAll("(?m)^[0-9]+,[^,]*,capture_failure,.*\\R", ""));
        takeBackACapture(plain, "/sim/failures", "capture_failure");

        assertThat(new FailureCheck(new ProtocolChecks(plain, sandbox)).run().verdict())
                .isEqualTo(Finding.Verdict.PASSED);
        assertThatThrownBy(new FailureCheck(new ProtocolChecks(careless, sandbox))::run)
                .hasMessageContaining("the feed has no row for that");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/v1/authorizations",
                "/v1/captures",
                "/v1/voids",
                "/v1/refunds",
                "/v1/payouts",
                "/v1/operations",
                "/v1/settlements"
            })
    void anotherAccountMustBeRefusedAtEveryCall(String path) {
        Adapter careless = adapter(
                request -> request.target().startsWith(path) ? withoutAccount(request) : request, answer -> answer);

        assertThatThrownBy(new AccountCheck(
                        careless, sandbox, AccountCheck.profileOf(careless).account())::run)
                .hasMessageContainingAll(path, "not 421");
    }

    @Test
    void aRefusedRequestMustMakeNothing() {
        Adapter plain = adapter(request -> request, answer -> answer);
        Adapter actsAnyway = new Adapter(
                (request, timeoutMs, then) -> plain.endpoint()
                        .send(
                                withoutAccount(request),
                                timeoutMs,
                                answer -> then.accept(
                                        request.headers().get("tpay-account") == null
                                                ? answer
                                                : new Response(421, Headers.NONE, new byte[0]))),
                plain.key(),
                plain.profile(),
                plain.timeoutMs());

        assertThatThrownBy(new AccountCheck(actsAnyway, sandbox, "acct")::run)
                .hasMessageContaining("yet made an operation");
        assertThatThrownBy(new AccountCheck(plain, sandbox, "earlier")::run)
                .hasMessageContaining("its account was earlier");
    }

    private static Request withoutAccount(Request request) {
        return request.method().equals("GET")
                ? Request.get(request.target(), Headers.of("authorization", "Bearer key"))
                : withKey(request, request.headers().get("idempotency-key"));
    }

    @ParameterizedTest
    @CsvSource({
        "200, now, PASSED",
        "404, '', no Date",
        "200, 'Tue, 07 Jan 2020 09:30:00 GMT', is wrong",
        "502, '', PASSED"
    })
    void eachAnswerMustHaveTheTime(int status, String date, String expected) {
        Headers headers = Headers.of(
                "date", date.replace("now", HttpDates.format(Instant.now().toEpochMilli())));
        DateCheck check = new DateCheck((_, _, then) -> then.accept(new Response(status, headers, new byte[0])));

        check.send(Request.get("/", Headers.NONE), 1, _ -> {});

        assertThat(check.finding().toString()).contains(expected);
    }

    @ParameterizedTest
    @CsvSource({"yesterday, must be an RFC 3339 time", "now, no period can be cut"})
    void aRowMustKeepItsTime(String time, String breach) {
        Adapter careless = adapter(
                request -> request,
                answer -> answer.replaceAll(
                        "(?m),[0-9-]+T[0-9:.]+Z$",
                        ',' + time.replace("now", Instant.now().toString())));

        assertThatThrownBy(new FeedTimesCheck(new ProtocolChecks(careless, sandbox))::createdAt)
                .hasMessageContaining(breach);
    }

    @Test
    void aWatermarkMustNotPassARowThatIsWithheld() {
        Adapter withholds = adapter(request -> request, answer -> answer.replaceAll("(?m)^[0-9]+,op.*\\R", ""));

        assertThatThrownBy(new FeedTimesCheck(new ProtocolChecks(withholds, sandbox))::watermark)
                .hasMessageContaining("lacks its row");
    }

    private void takeBackACapture(Adapter adapter, String control, String rowType) {
        String capture = adapter.make(sandbox.capture(sandbox.hold(adapter), 1))
                .path("id")
                .asString();
        Response taken = adapter.exchange(new Request(
                "POST",
                control,
                Headers.of("authorization", "Bearer key"),
                ("{\"operation\": \"" + capture + "\"}").getBytes(UTF_8)));
        assertThat(taken.status()).isEqualTo(200);
        Adapter.eventually(
                "its row",
                () -> Optional.of(adapter.get("/v1/settlements?after=0&limit=9").bodyText())
                        .filter(page -> page.contains(rowType)));
    }

    private static Request withKey(Request request, String key) {
        return new Request(
                "POST",
                request.target(),
                Headers.of("authorization", "Bearer key", "idempotency-key", key),
                request.body());
    }

    @Test
    void anEmptyListMustNotBeLeftOut() {
        Adapter adapter =
                adapter(request -> request, answer -> answer.replaceAll(",?\"(captures|operations)\":\\[]", ""));

        assertThatThrownBy(new ProfileChecks(adapter, sandbox, 1, 10, 86_400_000)::listsCaptures)
                .hasMessageContaining("`captures`");
        assertThatThrownBy(new ProtocolChecks(adapter, sandbox)::rejections).hasMessageContaining("`operations`");
    }
}
