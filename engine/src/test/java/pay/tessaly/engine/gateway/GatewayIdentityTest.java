package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.OperationRef;

class GatewayIdentityTest {
    private static final String HEADER = "seq,id,type,reference,parent,currency,amount,created_at\n";
    private static final Response EMPTY = page("");
    private static final Response REFUSAL = new Response(401, Headers.NONE, new byte[0]);

    private final Map<String, String> settings =
            new HashMap<>(new GatewaySettings(List.of("founded"), 40_000, false).settings());
    private Optional<BookedOperations.Operation> booked = Optional.empty();
    private Optional<BookedOperations.Operation> held = Optional.empty();
    private boolean areBooksDown;
    private boolean hasOtherKey;
    private String searched = "";
    private List<String> confirmed = List.of();
    private Response answer = Response.NO_ANSWER;

    private static Response page(String rows) {
        return new Response(200, Headers.NONE, (HEADER + rows).getBytes(UTF_8));
    }

    private static Response startingWith(String id) {
        return page("1," + id + ",capture,r,p,USD,5,2026-01-01T00:00:00Z\n");
    }

    private GatewayIdentity start(String address, Response given) {
        return run(identity(address, settings::put), given);
    }

    private GatewayIdentity identity(String address, BiConsumer<String, String> configure) {
        HttpGateway.Endpoint endpoint = (request, timeoutMs, then) -> {
            if (request.target().startsWith("/v1/operations/")) {
                then.accept(operationInFeed(request.target().substring("/v1/operations/".length())));
            } else if (request.target().startsWith("/v1/operations?")) {
                then.accept(new Response(200, Headers.NONE, ("{\"operations\": [" + searched + "]}").getBytes(UTF_8)));
            } else if (answer.status() == 200) {
                List<String> rows =
                        answer.bodyText().lines().skip(1).map(row -> row + '\n').toList();
                FeedReadingTest.adapter(HEADER, rows).send(request, timeoutMs, then);
            } else {
                then.accept(answer);
            }
        };
        BookedOperations captures = (_, then, failed) -> {
            if (areBooksDown) {
                failed.run();
            } else {
                then.accept(booked);
            }
        };
        return new GatewayIdentity(
                new GatewaySettings(List.of(address), 40_000, false, confirmed),
                0,
                endpoint,
                "key",
                (_, task) -> task.run(),
                new GatewayIdentity.Books(
                        captures, (_, then, _) -> then.accept(held), () -> new References("shop"), _ -> hasOtherKey),
                configure,
                () -> {});
    }

    private Response operationInFeed(String id) {
        return answer.bodyText()
                .lines()
                .map(row -> row.split(",", -1))
                .filter(cells -> cells[1].equals(id))
                .map(cells ->
                        "{\"id\": \"%s\", \"type\": \"capture\", \"reference\": \"%s\", \"status\": \"succeeded\"}"
                                .formatted(id, cells[3]))
                .map(json -> new Response(200, Headers.NONE, json.getBytes(UTF_8)))
                .findFirst()
                .orElse(new Response(404, Headers.NONE, new byte[0]));
    }

    private void book(String operation) {
        booked = Optional.of(
                new BookedOperations.Operation(new OperationRef(OperationRef.Kind.CAPTURE, "1", "a", 1), operation));
    }

    private GatewayIdentity run(GatewayIdentity identity, Response given) {
        answer = given;
        for (int seconds = 0; seconds < 5; seconds++) {
            identity.attend(Map.copyOf(settings), true);
        }
        return identity;
    }

    @Test
    void everyStartNeedsTheFeedsFirstRowWhateverTheAddress() {
        assertThat(start("founded", startingWith("op_1")).isProved()).isTrue();

        assertThat(start("founded", startingWith("op_9")).fault()).contains("another settlement feed");
        assertThat(start("founded", EMPTY).isProved()).isFalse();
        assertThat(start("founded", Response.NO_ANSWER).isProved()).isFalse();
        assertThat(start("renamed", startingWith("op_1")).isProved()).isTrue();
    }

    @Test
    void anotherAccountThatNumbersItsOperationsAlikeIsRefused() {
        String funded = "1,bt_1,bank_transfer,,,USD,5000,t\n";
        Response own = page(funded + "2,ca_3,capture,shop:c:1:a:1,au_2,USD,5,t\n");
        GatewayIdentity first = start("founded", page(funded));
        book("ca_3");
        run(first, own);

        assertThat(start("founded", own).isProved()).isTrue();
        assertThat(start("founded", page(funded + "2,ca_3,capture,other:c:1:a:1,au_2,USD,5,t\n"))
                        .fault())
                .contains("another settlement feed");
        assertThat(start("founded", page(funded)).isProved()).isFalse();
    }

    /** The cluster of 0.3 has only the first row's id on record. */
    @ParameterizedTest
    @ValueSource(
            strings = {"2,ca_1,capture,other:c:1:a:1,au_2,USD,5,t\n", "2,ca_7,capture,shop:c:9:a:1,au_2,USD,5,t\n", ""})
    void anotherAccountIsRefusedHoweverManyUpgradedNodesHaveIt(String otherRows) {
        String funded = "1,bt_1,bank_transfer,,,USD,5000,t\n";
        settings.put(GatewayIdentity.markSetting(0), "bt_1");
        book("ca_1");

        for (int node = 0; node < 3; node++) {
            GatewayIdentity misled = start("founded", page(funded + otherRows));
            assertThat(misled.isProved()).isFalse();
            assertThat(misled.fault()).contains("doesn't show the capture ca_1 of checkout 1");
        }

        assertThat(start("founded", page(funded + "2,ca_1,capture,shop:c:1:a:1,au_2,USD,5,t\n"))
                        .isProved())
                .isTrue();
        areBooksDown = true;
        assertThat(start("founded", page(funded + otherRows)).fault()).contains("than the cluster's gateway");
    }

    @Test
    void booksThatCannotBeReadProveNothingAndAreNoFault() {
        settings.put(GatewayIdentity.markSetting(0), "op_1");
        areBooksDown = true;

        GatewayIdentity waiting = start("founded", startingWith("op_1"));

        assertThat(List.of(waiting.isProved(), waiting.wasTried())).containsExactly(false, true);
        assertThat(waiting.fault()).isEmpty();
    }

    @Test
    void anOperatorConfirmsOneAccountWhoseCaptureIsArchived() {
        settings.put(GatewayIdentity.markSetting(0), "op_1");
        book("archived");
        GatewayIdentity unconfirmed = start("founded", startingWith("op_1"));
        confirmed = List.of(unconfirmed.fault().replaceFirst(".*--confirm-gateway=", ""));

        assertThat(start("founded", page("1,op_1,capture,another,p,USD,5,t\n")).isProved())
                .isFalse();
        assertThat(start("founded", startingWith("op_1")).isProved()).isTrue();
        assertThat(run(unconfirmed, startingWith("op_1")).isProved()).isTrue();
    }

    @Test
    void anotherPathIsAnotherAddressUnlessNoneIsOnRecord() {
        assertThat(start("founded/a", EMPTY).isProved()).isTrue();
        assertThat(settings).containsValue("founded").doesNotContainValue("founded/a");

        settings.clear();
        settings.putAll(new GatewaySettings(List.of("founded/a"), 40_000, false).settings());
        assertThat(start("founded/a", EMPTY).isProved()).isTrue();
        assertThat(start("founded/b", EMPTY).fault()).contains("no payment has settled at founded/a");
    }

    @Test
    void withNoPathOnRecordAHoldTellsThemApart() {
        start("founded/a", EMPTY);
        hold();

        assertThat(start("founded/b", EMPTY).fault()).contains("doesn't show the authorization au_1 of checkout 1");
    }

    @Test
    void anotherAccountAtTheSameAddressIsRefusedBeforeAnythingHasSettled() {
        start("founded", EMPTY);
        hold();

        assertThat(start("founded", page("1,au_1,capture,other:c:1:a:1,p,USD,5,t\n"))
                        .isProved())
                .isFalse();
        assertThat(settings).doesNotContainKey(GatewayIdentity.markSetting(0));
    }

    @Test
    void andBeforeAnyAuthorizationWasAnswered() {
        start("founded", EMPTY);

        assertThat(start("founded", page("1,op_1,capture,other:c:1:a:1,p,USD,5,t\n"))
                        .isProved())
                .isFalse();
    }

    @Test
    void anotherKeyMustShowAnUnansweredAuthorization() {
        leaveUnanswered(OperationRef.Kind.AUTHORIZATION, "");
        hasOtherKey = true;
        GatewayIdentity waiting = start("founded", EMPTY);
        assertThat(waiting.fault()).contains("doesn't show the open call shop:a:1::1");

        searched =
                "{\"id\": \"au_1\", \"type\": \"authorization\", \"reference\": \"shop:a:1::1\", \"status\": \"succeeded\"}";
        assertThat(run(waiting, EMPTY).isProved()).isTrue();
    }

    @Test
    void anEmptyFeedMustShowAnOpenPayoutUnlessAnOperatorConfirmsIt() {
        leaveUnanswered(OperationRef.Kind.PAYOUT, "p");
        GatewayIdentity waiting = start("founded", EMPTY);
        assertThat(waiting.isProved()).isFalse();

        confirmed = List.of(waiting.fault().replaceFirst(".*--confirm-gateway=", ""));
        assertThat(start("founded", EMPTY).isProved()).isTrue();
    }

    @Test
    void aCaptureCountsBeforeItsRowIsOnRecord() {
        start("founded", EMPTY);
        book("ca_1");

        assertThat(start("founded", EMPTY).fault()).contains("doesn't show the capture ca_1");
    }

    @Test
    @ExpectedToFail(value = "wrong-account-passes-identity", withExceptions = AssertionError.class)
    void anUnusedAccountBehindTheSameAddressAndKeyIsRefused() {
        leaveUnanswered(OperationRef.Kind.AUTHORIZATION, "");

        assertThat(start("founded", EMPTY).isProved()).isFalse();
    }

    private void leaveUnanswered(OperationRef.Kind kind, String part) {
        start("founded", EMPTY);
        held = Optional.of(new BookedOperations.Operation(new OperationRef(kind, "1", part, 1), ""));
    }

    private void hold() {
        held = Optional.of(
                new BookedOperations.Operation(new OperationRef(OperationRef.Kind.AUTHORIZATION, "1", "", 1), "au_1"));
    }

    @Test
    void soIsOneWhoseFirstRowsAreAlikeAndHaveNoReference() {
        String fees = IntStream.rangeClosed(1, GatewayIdentity.FIRST_ROWS)
                .mapToObj("%1$d,fe_%1$d,fee,,,USD,5,t\n"::formatted)
                .collect(Collectors.joining());
        start("founded", page(fees));
        book("ca_1");

        assertThat(start("founded", page(fees)).isProved()).isFalse();
        assertThat(start("founded", page(fees + "101,ca_1,capture,shop:c:1:a:1,au_2,USD,5,t\n"))
                        .isProved())
                .isTrue();
    }

    @Test
    void anAddressThatNeverAnsweredCanBeReplaced() {
        start("founded", Response.NO_ANSWER);

        assertThat(start("corrected", EMPTY).isProved()).isTrue();
        assertThat(start("founded", EMPTY).isProved()).isFalse();
    }

    @Test
    void nothingIsSentUntilTheClusterHasTheAddressOnRecord() {
        GatewayIdentity whileTheDirectoryIsDown = identity("founded", (_, _) -> {});

        assertThat(run(whileTheDirectoryIsDown, EMPTY).isProved()).isFalse();

        assertThat(start("other", EMPTY).isProved()).isTrue();
        assertThat(run(whileTheDirectoryIsDown, EMPTY).isProved()).isFalse();
    }

    @Test
    void oneThatHasAnsweredCannotUntilThereIsAMark() {
        start("founded", EMPTY);

        GatewayIdentity other = start("other", EMPTY);

        assertThat(other.isProved()).isFalse();
        assertThat(other.fault()).contains("no payment has settled at founded");
    }

    @Test
    void aRefusedKeyIsAFaultAndAnOutageIsNot() {
        GatewayIdentity duringOutage = start("founded", Response.NO_ANSWER);
        assertThat(duringOutage.wasTried()).isTrue();
        assertThat(duringOutage.fault()).isEmpty();

        assertThat(start("founded", REFUSAL).fault()).contains("refuses TPAY_GATEWAY_KEY");
    }

    @Test
    void aKeyThatIsRefusedLaterIsAFaultUntilItWorksAgain() {
        GatewayIdentity identity = start("founded", startingWith("op_1"));

        identity.suspectKey();

        assertThat(run(identity, REFUSAL).fault()).isNotEmpty();
        assertThat(run(identity, Response.NO_ANSWER).fault()).isNotEmpty();
        assertThat(run(identity, startingWith("op_1")).fault()).isEmpty();
    }
}
