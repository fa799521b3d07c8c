package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.http.Response;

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
        String before = world.gateway().settlements();
        String feed = before
                + "%d,%s,capture_failure,,,USD,%s,t\n".formatted(before.lines().count(), capture[1], capture[6]);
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
    @ExpectedToFail(value = "resolved-failure-row-is-taken-twice", withExceptions = AssertionError.class)
    void andThenIsNotTakenAgainAfterItsResolution() {
        listFailure(json(404, "{}"), 1_000_000);
        String id = world.client().get(BREAKS).findValuesAsString("id").getFirst();
        world.client().await("POST", BREAKS + '/' + id + "/resolve", """
                {"resolution": "write_off", "direction": "out", "note": "failed capture"}""");
        time.passMs(20_000);
        long clearing = clearing();

        world.gateway().callBack("""
                {"operation": {"id": "%s", "type": "capture", "status": "declined", "reference": "%s",
                 "parent": "%s", "currency": "USD", "amount": %s}}""".formatted(capture[1], capture[3], capture[4], capture[6]));
        time.passMs(20_000);

        assertThat(clearing()).isEqualTo(clearing);
    }

    private long clearing() {
        return world.client().get("/v1/reconciliation").findValue("clearing").asLong();
    }
}
