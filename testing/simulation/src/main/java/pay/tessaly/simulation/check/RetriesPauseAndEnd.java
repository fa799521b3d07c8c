package pay.tessaly.simulation.check;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/**
 * No node asks the gateway about one thing again and again without a pause, or goes on sending what the gateway has already
 * done. Every suite has this check. A payment that waits without asking is left to the 60 seconds.
 */
public final class RetriesPauseAndEnd implements CardGateway.Exchanges {
    private static final long PAUSE_US = 5000;
    private static final int MOST_WITHOUT_PAUSE = 50;

    /** Each new leader may send a key once more. */
    private static final int MOST_DECISIONS_OF_A_KEY = 30;

    /** More than fit into the longest lag of a search that any suite has. */
    private static final int MOST_DECLINED_REVERSALS = 100;

    private static final int SWEEP_EVERY = 10_000;

    /** One node's requests about one thing, each of which left as the last was answered. */
    private static final class Chain {
        int underWay;
        int length;
        long answeredUs;
    }

    private record Subject(Machine caller, String name) {}

    private final World world;
    private final Timeline time;
    private final Map<Subject, Chain> chains = new HashMap<>();
    private final Map<String, Integer> decisions = new HashMap<>();
    private long requests;

    private RetriesPauseAndEnd(World world) {
        this.world = world;
        time = world.time();
    }

    public static void watch(World world) {
        world.gateway().onExchange(new RetriesPauseAndEnd(world));
    }

    @Override
    public void asked(Machine caller, Request request) {
        if (++requests % SWEEP_EVERY == 0) {
            chains.values().removeIf(chain -> chain.underWay == 0 && time.nowUs() - chain.answeredUs > PAUSE_US);
        }
        Subject subject = subjectOf(caller, request);
        Chain chain = chains.computeIfAbsent(subject, _ -> new Chain());
        boolean follows = chain.underWay++ == 0 && time.nowUs() - chain.answeredUs <= PAUSE_US;
        chain.length = follows ? chain.length + 1 : 0;
        if (chain.length > MOST_WITHOUT_PAUSE) {
            time.fail(caller + " asks the gateway about " + subject.name + " without a pause", null);
        }
    }

    @Override
    public void answered(Machine caller, Request request, Response response) {
        Chain chain = chains.get(subjectOf(caller, request));
        if (chain != null && chain.underWay > 0) {
            chain.underWay--;
            chain.answeredUs = time.nowUs();
        }
        String key = request.headers().get("idempotency-key");
        if (key == null || response.status() != 200) {
            return;
        }
        if (decisions.merge(key, 1, Integer::sum) > MOST_DECISIONS_OF_A_KEY) {
            time.fail(caller + " goes on sending " + key + ", which the gateway has decided", null);
        }
        String[] parts = key.split(":", -1);
        if (parts.length > 4
                && parts[1].equals("x")
                && Integer.parseInt(parts[4]) > MOST_DECLINED_REVERSALS
                && response.bodyText().contains("\"declined\"")
                && wasReversed(parts[2], parts[3])) {
            time.fail(caller + " goes on with " + key + ", though an earlier attempt has succeeded", null);
        }
    }

    private boolean wasReversed(String checkout, String seller) {
        return world.gateway().operations().stream()
                .anyMatch(each -> each.type() == OperationType.REFUND
                        && each.status() == OperationStatus.SUCCEEDED
                        && checkout.equals(each.checkout())
                        && seller.equals(each.seller()));
    }

    /** The sends and searches of one step have one subject, whatever their attempts. */
    private static Subject subjectOf(Machine caller, Request request) {
        String name = Objects.requireNonNullElse(
                request.headers().get("idempotency-key"), request.target().replace("/v1/operations?reference=", ""));
        String[] parts = name.split(":", -1);
        return new Subject(caller, String.join(":", Arrays.asList(parts).subList(0, Math.min(4, parts.length))));
    }
}
