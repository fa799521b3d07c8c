package pay.tessaly.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.node.ObjectNode;

/**
 * A client sees a checkout completed before its shard has committed that. Then the leader carries on, stalls or is
 * deposed, while clients ask in every way. No answer may contradict the first.
 */
public final class EarlyCompletionCalls implements Scenario {
    private static final String PATH = "/v1/checkouts/early";
    private static final String ORDER = EarlyCaptureCalls.ORDER.formatted("tok", 900);
    private static final long ASK_FOR_MS = 3000;

    private enum Fate {
        CARRIES_ON,
        STALLS,
        DEPOSED
    }

    private final World world;
    private final Timeline time;
    private final Stage stage;
    private long refundSeenUs = Long.MAX_VALUE;

    public EarlyCompletionCalls(World world) {
        this.world = world;
        time = world.time();
        stage = new Stage(world);
    }

    @Override
    public void inspect() {
        stage.settle();
        Fate fate = time.any(List.of(Fate.values()));
        Machine leader = stage.leader();
        world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 200, \"p99\": 200}}"));
        if (fate != Fate.CARRIES_ON) {
            stopCommitsOnceSalesLeave(leader);
        }
        List<Reply> first = new ArrayList<>();
        world.client().call(leader, "PUT", PATH + "?wait=5", ORDER, first::add);
        stage.await(() -> !first.isEmpty(), "the early answer");
        Reply seen = first.getFirst();
        Violation.unless(seen.text("status").equals("completed"), "the answer waited for a commit: %s", seen);
        world.machines().forEach(machine -> machine.chargeForMessages(_ -> 0));
        if (fate == Fate.STALLS) {
            time.afterMs(50, () -> stage.letThrough(_ -> true));
        }

        world.client().insist("PUT", PATH + "/refunds/r", "{\"seller\": \"a\", \"amount\": 1}", this::refundAnswered);
        for (long waitedMs = 0; waitedMs < ASK_FOR_MS; waitedMs += 50) {
            askInEveryWay(seen);
            stage.passMs(50);
        }
        stage.letThrough(_ -> true);
        stage.passMs(5000);
        Reply last = world.client().await("GET", PATH, "");
        Violation.unless(
                last.body().equals(refunded(seen)), "it ends as %s, and not as %s with its refund", last, seen);
        time.count("early completions whose leader " + fate, 1);
    }

    private void stopCommitsOnceSalesLeave(Machine leader) {
        world.machines()
                .forEach(machine -> machine.chargeForMessages(message -> {
                    if (message.type() == Message.Type.WRITE && message.target() > Stage.SHARD) {
                        stage.letThrough(each -> !each.involves(leader));
                    }
                    return 0;
                }));
    }

    /** A checkout shows a refund from when that is pending. */
    private void refundAnswered(Reply reply) {
        Violation.unless(
                reply.isSuccess() && !reply.text("status").equals("failed"),
                "after a client saw it completed: %s",
                reply);
        refundSeenUs = Math.min(refundSeenUs, reply.receivedUs());
    }

    private void askInEveryWay(Reply seen) {
        ask("GET", PATH, "", reply -> isSame(reply, seen));
        ask("PUT", PATH, ORDER, reply -> isSame(reply, seen));
        ask("POST", PATH + "/capture", "", reply -> isSame(reply, seen));
        ask("GET", PATH + "/timeline", "", reply -> !reply.body().toString().contains("\"authorized\""));
        ask(
                "GET",
                "/v1/events",
                "",
                reply -> reply.body().path("more").asBoolean()
                        || reply.body().toString().contains("checkout.completed"));
        ask("GET", "/v1/accounts/gateway:clearing?currency=USD", "", reply -> reply.number("debits") == 1500);
    }

    /** The refund of 1 is the one change that may show. Once it has, every call that is made must show it. */
    private boolean isSame(Reply reply, Reply seen) {
        if (reply.body().equals(refunded(seen))) {
            refundSeenUs = Math.min(refundSeenUs, reply.receivedUs());
            return true;
        }
        return reply.body().equals(seen.body()) && reply.sentUs() <= refundSeenUs;
    }

    private static ObjectNode refunded(Reply seen) {
        ObjectNode refunded = seen.body().deepCopy().asObject();
        refunded.put("version", seen.body().path("version").asInt() + 1).put("refunded", 1);
        refunded.withObject("/legs/0").put("refunded", 1);
        return refunded;
    }

    private void ask(String method, String target, String json, Predicate<Reply> agrees) {
        world.client()
                .call(
                        method,
                        target,
                        json,
                        reply -> Violation.unless(
                                reply.isRetriable() || (reply.isSuccess() && agrees.test(reply)),
                                "after a client saw it completed: %s",
                                reply));
    }
}
