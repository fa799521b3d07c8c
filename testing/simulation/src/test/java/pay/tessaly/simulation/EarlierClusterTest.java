package pay.tessaly.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** A cluster that is founded where another was lost would charge that one's repeated orders again. */
class EarlierClusterTest {
    private static final String ORDER = """
    {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1}]}""";
    private static final String IN_STORE = ", \"archive_url\": \"" + MemoryStore.URL + '"';

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @Test
    void anAccountWithItsPaymentsIsRefusedUntilTheOperatorInsists() {
        world.found();
        world.endFaultyTime();
        String lost = world.placement().orElseThrow().clusterName();
        world.client().await("PUT", "/v1/checkouts/c?wait=9", ORDER);
        loseAll();

        assertThat(world.machines().getFirst().node().whyNotReady()).containsSubsequence("restore", "init");
        assertRefused(init(""), lost);
        assertThat(init(", \"ignore_earlier_cluster\": true")).matches(Reply::isSuccess);
    }

    @Test
    void soIsAStoreWithItsArchive() {
        world.found();
        Enabling.atOnce(world);
        loseAll();

        assertRefused(init(IN_STORE), MemoryStore.URL);
        assertThat(init(IN_STORE.replace(MemoryStore.URL, MemoryStore.OTHER_URL)))
                .matches(Reply::isSuccess);
    }

    @Test
    void aStoreThatCannotBeSearchedFoundsNothing() {
        startEmpty();
        Runnable mend = world.store().cutOff(_ -> true);

        assertThat(init(IN_STORE).text("code")).isEqualTo("unusable_store");
        assertThat(world.placement()).isEmpty();
        mend.run();
        assertThat(init(IN_STORE)).matches(Reply::isSuccess);
    }

    @ParameterizedTest
    @CsvSource({"2500, 2500, 409", "5000000, 9999, 409", "5000000, 4990500, 409", "20000, 20000, 409", "9999, 0, 200"})
    void itsPaymentIsFoundAtEitherEndOfOthersRows(long rows, long its, int status) {
        world.gateway().intercept(request -> isFeed(request) ? page(request, rows, its) : null);
        startEmpty();

        assertThat(init("").status()).isEqualTo(status);
    }

    /** A connector lists no more than the first of these. */
    @ParameterizedTest
    @CsvSource({"10000, 0", "5000000, 2500000"})
    void aFeedThatIsTooLongToSearchNeedsTheOperatorsWord(long rows, long its) {
        world.gateway().intercept(request -> isFeed(request) ? page(request, rows, its) : null);
        startEmpty();
        Reply refusal = init("");
        assertThat(refusal.text("code")).isEqualTo("unreadable_feed");
        assertThat(refusal.text("detail")).contains("10000 rows", "--ignore-earlier-cluster");
        assertThat(world.placement()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 404, 503})
    void aFeedThatCannotBeSearchedFoundsNothing(int status) {
        world.found();
        world.endFaultyTime();
        String lost = world.placement().orElseThrow().clusterName();
        world.client().await("PUT", "/v1/checkouts/c?wait=9", ORDER);
        loseAll();
        world.gateway().intercept(request -> isFeed(request) ? new Response(status, Headers.JSON, new byte[0]) : null);

        assertThat(init("").text("code")).isEqualTo("unreadable_feed");
        assertThat(world.placement()).isEmpty();
        world.gateway().intercept(_ -> null);
        assertRefused(init(""), lost);
    }

    @Test
    void norDoesOneWhoseRowIsCutShort() {
        world.gateway().intercept(request -> {
            Response whole = isFeed(request) ? page(request, 1, 1) : null;
            return whole == null
                    ? null
                    : new Response(
                            200,
                            whole.headers(),
                            whole.bodyText().replaceAll("k3x9.*\n", "k3").getBytes(UTF_8));
        });
        startEmpty();

        assertThat(init("").text("code")).isEqualTo("unreadable_feed");
    }

    private static boolean isFeed(Request request) {
        return request.target().startsWith("/v1/settlements");
    }

    private static Response page(Request request, long rows, long its) {
        List<Long> afterAndLimit = Pattern.compile("(?<==)\\d+")
                .matcher(request.target())
                .results()
                .map(MatchResult::group)
                .map(Long::valueOf)
                .toList();
        long last = Math.min(rows, afterAndLimit.get(0) + afterAndLimit.get(1));
        var csv = new StringBuilder("seq,id,type,reference,parent,currency,amount,created_at\n");
        for (long seq = afterAndLimit.get(0) + 1; seq <= last; seq++) {
            csv.append("%d,op_%d,capture,%s,op_0,USD,5,2027-01-01T00:00:00Z\n"
                    .formatted(seq, seq, seq == its ? "k3x9:c:order:seller:1" : "till:" + seq));
        }
        return new Response(
                200, Headers.of("content-type", "text/csv"), csv.toString().getBytes(UTF_8));
    }

    private void startEmpty() {
        Stream.generate(world::addMachine).limit(3).toList().forEach(Machine::start);
        time.passMs(50);
    }

    private void loseAll() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::wipe);
        world.machines().forEach(Machine::start);
        time.passMs(1000);
    }

    private Reply init(String more) {
        return world.client()
                .await(world.machines()::getFirst, "POST", "/v1/cluster/init", "{\"nodes\": 3" + more + '}');
    }

    private void assertRefused(Reply reply, String named) {
        assertThat(reply.text("code")).isEqualTo("earlier_cluster");
        assertThat(reply.text("detail")).contains(named, "tpay restore");
        time.passMs(5000);
        assertThat(world.placement()).isEmpty();
    }
}
