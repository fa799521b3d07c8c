package pay.tessaly.simulation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Collectors;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/**
 * An adapter that caps its pages and leaves line breaks in its texts unquoted, behind a proxy that cuts a page off now and then
 * and gives it a length. Every row can still be read rightly.
 */
public final class CarelessFeed {
    private final Timeline time;
    private final long cap;
    private long nextCutMs;

    private CarelessFeed(Timeline time) {
        this.time = time;
        cap = time.any(List.of(2, 7, 50));
    }

    public static void serve(World world) {
        world.gateway().rewriteAnswers(new CarelessFeed(world.time())::spoil);
    }

    private Response spoil(Request request, Response answer) {
        if (answer.status() != 200 || !request.target().startsWith("/v1/settlements")) {
            return answer;
        }
        List<String> lines = answer.bodyText().lines().toList();
        String page = lines.stream()
                .skip(1)
                .limit(cap)
                .map(row -> row.hashCode() % 13 == 0 ? row + "\nHigh Street\n" : row + '\n')
                .collect(Collectors.joining("", lines.getFirst() + '\n', ""));
        if (time.nowMs() >= nextCutMs && lines.size() > 1) {
            nextCutMs = time.nowMs() + time.between(2000, 6000);
            page = page.substring(0, time.random().nextInt(page.length()));
            time.count("pages of the feed that were cut", 1);
        }
        return new Response(200, answer.headers(), page.getBytes(UTF_8));
    }
}
