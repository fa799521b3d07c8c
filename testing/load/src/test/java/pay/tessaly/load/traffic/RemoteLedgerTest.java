package pay.tessaly.load.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpServer;
import pay.tessaly.http.Response;
import pay.tessaly.load.history.RunClock;

/** Each read of the books ends, whatever a stand-in for a node answers. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RemoteLedgerTest {
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final Duration SHORT = Duration.ofSeconds(3);

    private final EventLoopGroup loops = EventLoops.create("test", 2);
    private final AtomicInteger asked = new AtomicInteger();
    private final AtomicInteger entries = new AtomicInteger();

    @AfterEach
    void stopLoops() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void aCursorThatGoesRoundFailsTheRead() {
        assertThatThrownBy(() -> readJournal(LONG, number -> page(entryOf(2020), number % 3, true)))
                .hasMessageContainingAll("/v1/journal?part=0", "its cursor gets no further");
    }

    @Test
    void pagesThatStayEmptyFailTheRead() {
        assertThatThrownBy(() -> readJournal(SHORT, number -> page("", number, true)))
                .hasMessageContainingAll("/v1/journal?part=0", "gives no entries");
    }

    @Test
    void aJournalThatGrowsFasterThanItIsReadIsLeftAtItsLastCursor() throws Exception {
        String cursor = readJournal(SHORT, number -> page(entryOf(2200), number, true));
        assertThat(cursor).isEqualTo("c" + asked);
    }

    @Test
    void oldEntriesAreReadForAsLongAsItTakes() throws Exception {
        long endNanos = System.nanoTime() + 2 * SHORT.toNanos();
        readJournal(SHORT, number -> page(entryOf(2020), number, System.nanoTime() - endNanos < 0));
        assertThat(System.nanoTime() - endNanos).isNotNegative();
        assertThat(entries).hasPositiveValue();
    }

    @Test
    void aShardThatStaysDownFailsTheReadAndTheNodeIsNamed() {
        assertThatThrownBy(() -> readJournal(SHORT, _ -> new Response(503, Headers.JSON, new byte[0])))
                .hasMessageContainingAll("/v1/journal?part=0", "last at http://127.0.0.1:");
    }

    private static String entryOf(int year) {
        return "{\"id\": \"e\", \"posted_at\": \"" + year + "-01-01T00:00:00.000Z\"}";
    }

    private static Response page(String entries, int next, boolean more) {
        String body = "{\"entries\": [" + entries + "], \"next\": \"c" + next + "\", \"more\": " + more + '}';
        return new Response(200, Headers.JSON, body.getBytes(UTF_8));
    }

    private String readJournal(Duration patience, IntFunction<Response> node) throws IOException, InterruptedException {
        try (HttpServer server = HttpServer.start(
                loops,
                new InetSocketAddress("127.0.0.1", 0),
                null,
                _ -> (_, respond) -> respond.accept(node.apply(asked.incrementAndGet())))) {
            Nodes nodes = new Nodes(List.of(URI.create("http://127.0.0.1:" + server.port())), "key");
            return new RemoteLedger(nodes, RunClock.startingAt(System.currentTimeMillis(), 0), loops, patience)
                    .readJournal(0, 1, "", _ -> entries.incrementAndGet());
        }
    }
}
