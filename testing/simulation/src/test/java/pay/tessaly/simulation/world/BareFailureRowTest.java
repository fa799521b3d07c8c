package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/** A failure's row that lacks its operation's reference. */
class BareFailureRowTest extends DoubtWorld {
    private static final String BREAKS = "/v1/reconciliation/breaks";

    /** The cells of the sale's first capture. */
    private final String[] capture = world.gateway()
            .settlements()
            .lines()
            .filter(row -> row.contains(",capture,"))
            .findFirst()
            .orElseThrow()
            .split(",");

    /** The feed gets the row, and for a while every read by id gets this answer. */
    private void listFailure(Response toReads, long forMs) {
        list("capture_failure,", toReads, forMs);
    }

    private void list(String typeAndReference, Response toReads, long forMs) {
        String before = world.gateway().settlements();
        String feed = before
                + "%d,%s,%s,,USD,%s,t\n".formatted(before.lines().count(), capture[1], typeAndReference, capture[6]);
        long untilMs = time.nowMs() + forMs;
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/operations/") && time.nowMs() < untilMs
                        ? toReads
                        : pageOf(feed, request));
        time.passMs(60_000);
    }

    private List<String> causes() {
        return world.client().get(BREAKS).findValuesAsString("cause");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 10_000})
    void isBookedForItsOperation(long readsAreDownMs) {
        listFailure(json(502, ""), readsAreDownMs);

        assertThat(causes()).isEmpty();
        assertThat(world.client().get("/v1/late-facts").findValuesAsString("gateway_operation"))
                .containsExactly(capture[1]);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", \"status\": \"succeeded\", \"amount\": 5, \"currency\": \"USD\"}"})
    void isReadAgainAfterAnAnswerThatIsCutOrAnotherOperations(String rest) {
        listFailure(json(200, "{\"id\": \"other\", \"type\": \"capture\", \"reference\": \"r\"" + rest), 5000);

        assertThat(causes()).isEmpty();
        assertThat(world.client().get("/v1/late-facts").findValuesAsString("gateway_operation"))
                .containsExactly(capture[1]);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 404, 500})
    void stopsNoFeedIfThatCannotBeRead(int status) {
        listFailure(json(status, "{}"), 1_000_000);

        assertThat(causes()).containsExactly("unknown_row");
    }

    @Test
    void manyAreReadSideBySide() {
        String before = world.gateway().settlements();
        String feed = before
                + LongStream.range(0, 100)
                        .mapToObj(row -> "%d,bare%d,capture_failure,,,USD,5,t\n"
                                .formatted(before.lines().count() + row, row))
                        .collect(Collectors.joining());
        Set<String> read = new HashSet<>();
        world.gateway().intercept(request -> {
            if (!request.target().startsWith("/v1/operations/bare")) {
                return pageOf(feed, request);
            }
            read.add(request.target());
            return json(502, "");
        });
        assertThat(time.passUntil(() -> !read.isEmpty(), 10_000)).isTrue();
        time.passMs(1000);

        assertThat(read).hasSize(32);
    }

    @Test
    void andThenIsNotTakenAgainAfterItsResolution() {
        listFailure(json(404, "{}"), 1_000_000);
        resolveAsMoneyOut();
        long clearing = clearing();

        callBack();

        assertThat(clearing()).isEqualTo(clearing);
        assertIsTakenOnce();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void norIsARowOfAnotherType(boolean hasReference, boolean isResolvedFirst) {
        list("capture_undone," + (hasReference ? capture[3] : ""), json(404, "{}"), 1_000_000);
        if (isResolvedFirst) {
            resolveAsMoneyOut();
            callBack();
        } else {
            callBack();
            resolveAsMoneyOut();
        }

        assertIsTakenOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void needsNoOperatorOnceItsCallbackHasCome(boolean isRowFirst) {
        if (isRowFirst) {
            listFailure(json(404, "{}"), 1_000_000);
            callBack();
        } else {
            callBack();
            listFailure(json(404, "{}"), 1_000_000);
        }

        assertIsTakenOnce();
    }

    /** The payout's shard reads the feed too. Its leader dies, perhaps before it has taken a row that the others have passed. */
    @ParameterizedTest
    @ValueSource(longs = {100, 200, 300, 400, 500, 600, 700, 800, 900, 1000})
    void isNotLostBetweenTwoReadingsOfItsPage(long diesAfterMs) {
        payOut();
        time.passMs(10_000);
        String before = world.gateway().settlements();
        String feed = before
                + "%d,%s,payout_failure,,,USD,100,t\n"
                        .formatted(
                                before.lines().count(),
                                made(OperationType.PAYOUT).getFirst().id());
        int[] reads = {0};
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/operations/") && reads[0]++ > 0
                        ? json(404, "{}")
                        : pageOf(feed, request));
        assertThat(time.passUntil(() -> reads[0] > 0, 10_000)).isTrue();
        time.passMs(diesAfterMs);
        int ledger =
                world.placement().orElseThrow().owner(ShardKinds.LEDGER, "a").id();
        world.machines().stream()
                .filter(machine -> machine.leads(ledger))
                .toList()
                .forEach(Machine::kill);
        time.passMs(60_000);

        assertThat(world.client().get("/v1/late-facts").path("late_facts").size() + causes().size())
                .as("late facts and open breaks")
                .isOne();
    }

    private void resolveAsMoneyOut() {
        String id = world.client().get(BREAKS).findValuesAsString("id").getFirst();
        assertThat(world.client()
                        .await("POST", BREAKS + '/' + id + "/resolve", """
                {"resolution": "write_off", "direction": "out", "note": "failed capture"}""")
                        .status())
                .isEqualTo(200);
        time.passMs(20_000);
    }

    private void callBack() {
        world.gateway().callBack("""
                {"operation": {"id": "%s", "type": "capture", "status": "declined", "reference": "%s",
                 "parent": "%s", "currency": "USD", "amount": %s}}""".formatted(capture[1], capture[3], capture[4], capture[6]));
        time.passMs(20_000);
    }

    private void assertIsTakenOnce() {
        JsonNode status = world.client().get("/v1/reconciliation");
        long left = 1500 - Long.parseLong(capture[6]);
        assertThat(Stream.of(
                        "/currencies/0/clearing",
                        "/currencies/0/gateway",
                        "/currencies/0/ledger",
                        "/feeds/0/balances/0/amount"))
                .allSatisfy(
                        field -> assertThat(status.at(field).asLong()).as(field).isEqualTo(left));
        assertThat(status.at("/currencies/0/suspense").asLong()).isZero();
        assertThat(causes()).isEmpty();
    }

    private long clearing() {
        return world.client().get("/v1/reconciliation").findValue("clearing").asLong();
    }
}
