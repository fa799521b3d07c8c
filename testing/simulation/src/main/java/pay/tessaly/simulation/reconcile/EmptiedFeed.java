package pay.tessaly.simulation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** An adapter that serves only the header for a while. It first serves rows, since a feed that has never had any can't be told from one that has none. */
public final class EmptiedFeed {
    private static final int PAGES_BEFORE = 10;
    private static final long EMPTY_MS = 20_000;

    private final World world;
    private final Timeline time;
    private int pages;
    private long emptyUntilMs = Long.MIN_VALUE;

    private EmptiedFeed(World world) {
        this.world = world;
        time = world.time();
    }

    public static void serve(World world) {
        world.gateway().rewriteAnswers(new EmptiedFeed(world)::spoil);
    }

    private Response spoil(Request request, Response answer) {
        if (answer.status() != 200 || !request.target().startsWith("/v1/settlements")) {
            return answer;
        }
        byte[] header = (answer.bodyText().lines().findFirst().orElseThrow() + '\n').getBytes(UTF_8);
        if (time.nowMs() < emptyUntilMs && world.isFaulty()) {
            time.count("pages of the feed that were emptied", 1);
            return new Response(200, answer.headers(), header);
        }
        if (!request.target().endsWith("limit=1") && answer.body().length > header.length && ++pages == PAGES_BEFORE) {
            emptyUntilMs = time.nowMs() + EMPTY_MS;
        }
        return answer;
    }
}
