package pay.tessaly.engine.gateway;

import java.util.List;
import java.util.function.LongConsumer;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Reads the time from the {@code Date} of the gateways' answers, whenever the cluster's clock wants a witness. */
public final class GatewayTime {
    private static final long TICK_MS = 250;
    private static final long RUNNING_PAUSE_MS = 10_000;

    /** A starting node serves nobody while it waits for a witness, so it soon asks again. */
    private static final long STARTING_PAUSE_MS = 500;

    /** Well within the error that a witness may have. */
    private static final long TIMEOUT_MS = 30_000;

    private static final long NO_DATE = -1;

    /** A date is cut to the second. */
    private static final long HALF_A_SECOND_MS = 500;

    private final Loop loop;
    private final ClusterClock clock;
    private final List<HttpGateway.Endpoint> gateways;
    private final Request firstRow;
    private final Request profile;
    private int asked;
    private long nextAskMs = Long.MIN_VALUE;

    public GatewayTime(Loop loop, ClusterClock clock, List<HttpGateway.Endpoint> gateways, String key) {
        this.loop = loop;
        this.clock = clock;
        this.gateways = gateways;
        firstRow = HttpSettlements.request(0, 1, key);
        profile = StatedProfile.request(key);
    }

    public void start() {
        loop.execute(() -> loop.every(TICK_MS, this::askIfWanted));
    }

    private void askIfWanted() {
        if (clock.wantsWitness() && loop.nowMs() >= nextAskMs) {
            long pauseMs = Math.min(STARTING_PAUSE_MS * (1 + asked), RUNNING_PAUSE_MS);
            nextAskMs = loop.nowMs() + (clock.isChecked() ? RUNNING_PAUSE_MS : pauseMs);
            // Either call may hang while the other works.
            Request request = ++asked % 3 == 0 ? firstRow : profile;
            gateways.forEach(gateway ->
                    gateway.send(request, TIMEOUT_MS, answer -> readDate(answer, clock.witnesses()::hearService)));
        }
    }

    /** Takes the answer to one of the node's regular reads of a profile, so that the clock needs no calls of its own while all is well. */
    void follow(Response answer) {
        readDate(answer, clock.witnesses()::followService);
    }

    private static void readDate(Response response, LongConsumer then) {
        long dateMs = HttpDates.parse(response.headers().get("date"), NO_DATE);
        if (dateMs != NO_DATE) {
            then.accept(dateMs + HALF_A_SECOND_MS);
        }
    }
}
