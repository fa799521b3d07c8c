package pay.tessaly.simulation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.stream.Collectors;
import pay.tessaly.engine.gateway.Watermark;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** An adapter that gets no new rows from its provider for a while, and whose watermark says so. */
public final class WithheldFeed {
    private static final int PAGES_BEFORE = 10;
    private static final long WITHHELD_MS = 20_000;

    private final World world;
    private final Timeline time;
    private int pages;
    private long lastSeq;
    private long sinceMs;
    private boolean isWithholding;

    public WithheldFeed(World world) {
        this.world = world;
        time = world.time();
    }

    public static void serve(World world) {
        WithheldFeed feed = new WithheldFeed(world);
        world.gateway().rewriteAnswers((request, answer) -> {
            if (isPage(request, answer) && !request.target().endsWith("limit=1") && ++feed.pages == PAGES_BEFORE) {
                feed.withhold();
            }
            feed.isWithholding &= world.isFaulty() && world.time().nowMs() < feed.sinceMs + WITHHELD_MS;
            return feed.cut(request, answer);
        });
    }

    /** From now on, {@link #cut} leaves new rows out. */
    public void withhold() {
        isWithholding = true;
        sinceMs = time.nowMs();
        lastSeq = world.gateway().settlements().lines().count() - 1;
    }

    public Response cut(Request request, Response answer) {
        if (!isWithholding || !isPage(request, answer)) {
            return answer;
        }
        time.count("pages of the feed that were withheld", 1);
        String page = answer.bodyText()
                .lines()
                .takeWhile(line -> line.startsWith("seq") || Long.parseLong(line.split(",", 2)[0]) <= lastSeq)
                .collect(Collectors.joining("\n", "", "\n"));
        String watermark = Instant.ofEpochMilli(Timeline.EPOCH_MS + sinceMs).toString();
        return new Response(200, Headers.of(Watermark.HEADER, watermark), page.getBytes(UTF_8));
    }

    private static boolean isPage(Request request, Response answer) {
        return answer.status() == 200 && request.target().startsWith("/v1/settlements");
    }
}
