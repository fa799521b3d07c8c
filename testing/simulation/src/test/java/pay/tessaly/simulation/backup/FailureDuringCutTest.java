package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.World;

/**
 * A failure passes between the shard that books it and the shard of its id while a backup takes their images, one after the other.
 * Its row lacks the reference, and the gateway has since disowned its id. The restored cluster must show it once.
 */
class FailureDuringCutTest {
    private static final Pattern PAGE = Pattern.compile("/v1/settlements\\?after=([0-9]+)&limit=([0-9]+)");
    private static final long FAR_MS = 350;

    private final Shop shop = new Shop(5, 2, 1);
    private final World world = shop.world;

    /** The payout's shard books the callback after its image, and tells the other before that one's. */
    @ParameterizedTest
    @ValueSource(longs = {0, 200, 400, 600, 800, 1000, 1200, 1400, 1600, 1800})
    void aNoticeIsNotSavedWithoutItsFailure(long afterMs) {
        String[] payout = paidOut();
        backUpFromAfar(afterMs, () -> callBack(payout));

        assertIsShownOnceAfterRestore(payout);
    }

    /** The row gets its reference, so the shard of its id passes it on, and then reads on. */
    @ParameterizedTest
    @ValueSource(longs = {-3000, -2500, -2000, -1500, -1000, -750, -500, -250, 0, 250, 500, 750, 1000})
    void norIsTheFeedReadPastOneThatWasPassedOn(long afterMs) {
        String[] payout = paidOut();
        Function<Request, @Nullable Response> feed = feedWithFailure(payout);
        backUpFromAfar(afterMs, () -> world.gateway().intercept(feed));

        assertIsShownOnceAfterRestore(payout);
    }

    /** The shard of its id is told after its image, and the checkout's notes that before its own. */
    @ParameterizedTest
    @ValueSource(longs = {0, 200, 400, 600, 800, 1000, 1200, 1400, 1600, 1800})
    void norIsANoticeTakenForToldThatIsNotSaved(long afterMs) {
        IntStream.range(0, 8).forEach(sale -> shop.sell("c" + sale, "a"));
        world.time().passMs(20_000);
        String[] capture = rows("capture")
                .filter(row -> idShard(row) != owner(ShardKinds.CHECKOUT, row[3].split(":", -1)[2]))
                .findFirst()
                .orElseThrow();
        Machine slow = leaderOf(owner(ShardKinds.CHECKOUT, capture[3].split(":", -1)[2]));
        Machine caller = idle();
        world.wires().setDistance((from, to) -> from.equals(caller) && to.equals(slow) ? 2 * FAR_MS : 0);
        backUp(caller, afterMs, () -> callBack(capture));

        assertIsShownOnceAfterRestore(capture);
    }

    private String[] paidOut() {
        shop.sell("c", "a");
        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("paid");
        world.time().passMs(20_000);
        return rows("payout").findFirst().orElseThrow();
    }

    private void backUpFromAfar(long afterMs, Runnable failure) {
        Machine caller = idle();
        world.wires().setDistance((from, to) -> from.equals(caller) || to.equals(caller) ? FAR_MS : 0);
        backUp(caller, afterMs, failure);
    }

    private void backUp(Machine caller, long afterMs, Runnable failure) {
        world.time().afterMs(5000 + afterMs, failure);
        world.time().passMs(5000);
        shop.backUp(copier -> copier.startAt(caller));
        world.wires().setDistance((_, _) -> 0);
    }

    private void assertIsShownOnceAfterRestore(String[] failed) {
        world.gateway().intercept(_ -> null);
        Function<Request, @Nullable Response> feed = feedWithFailure(failed);
        shop.restore(request -> request.target().equals("/v1/operations/" + failed[1])
                ? new Response(404, Headers.JSON, "{}".getBytes(UTF_8))
                : feed.apply(request));
        shop.steps.promote();
        shop.steps.await("can_resume");

        assertThat(world.client().get("/v1/late-facts").path("late_facts").size()
                        + world.client()
                                .get("/v1/reconciliation")
                                .path("open_breaks")
                                .asInt())
                .as("late facts and open breaks")
                .isOne();
    }

    private void callBack(String[] row) {
        world.gateway().callBack("""
                {"operation": {"id": "%s", "type": "%s", "status": "declined", "reference": "%s",
                 "parent": "%s", "currency": "USD", "amount": %s}}""".formatted(row[1], row[2], row[3], row[4], row[6]));
    }

    private Function<Request, @Nullable Response> feedWithFailure(String[] row) {
        List<String> lines = world.gateway().settlements().lines().collect(Collectors.toList());
        lines.add("%d,%s,%s_failure,,,USD,%s,t".formatted(lines.size(), row[1], row[2], row[6]));
        return request -> {
            Matcher page = PAGE.matcher(request.target());
            if (!page.matches()) {
                return null;
            }
            Stream<String> rows =
                    lines.stream().skip(1 + Long.parseLong(page.group(1))).limit(Long.parseLong(page.group(2)));
            String text = Stream.concat(Stream.of(lines.getFirst()), rows).collect(Collectors.joining("\n", "", "\n"));
            return new Response(200, Headers.NONE, text.getBytes(UTF_8));
        };
    }

    private Stream<String[]> rows(String type) {
        return world.gateway()
                .settlements()
                .lines()
                .map(line -> line.split(",", -1))
                .filter(row -> row[2].equals(type));
    }

    private int idShard(String[] row) {
        return owner(ShardKinds.CHECKOUT, row[1]);
    }

    private int owner(String kind, String id) {
        return world.placement().orElseThrow().owner(kind, id).id();
    }

    private Machine leaderOf(int shard) {
        return world.machines().stream()
                .filter(machine -> machine.leads(shard))
                .findFirst()
                .orElseThrow();
    }

    private Machine idle() {
        List<Shard> shards = world.placement().orElseThrow().workingShards();
        return world.machines().stream()
                .filter(machine -> shards.stream().noneMatch(shard -> machine.leads(shard.id())))
                .findFirst()
                .orElseThrow();
    }
}
