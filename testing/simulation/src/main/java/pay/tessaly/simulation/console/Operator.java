package pay.tessaly.simulation.console;

import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Watches the console through every fault, and re-drives each open checkout far more often than a person would. The
 * payment checks that run beside it show that this never moves money twice.
 */
public final class Operator implements Scenario {
    private static final String OPEN = "/v1/stuck-checkouts?for_s=0";

    /** An overview is reused for a second after its scatter-gather, which waits 400 ms on each of two levels at most. */
    private static final long OVERVIEW_AGE_MS = 1000 + 2 * 400;

    /** A leader that is unsure of its lease puts every call off by this much. */
    private static final long LEASE_WAIT_MS = 25;

    /** After the heal, leaders still move back to their own nodes. */
    private static final long HAND_OVER_MS = 2000;

    private final World world;

    public Operator(World world) {
        this.world = world;
        world.time().repeat(200, world::isFaulty, () -> call("GET", OPEN, this::redriveAll));
        world.time().repeat(1000, world::isFaulty, () -> call("GET", "/v1/overview", Operator::checkOverview));
        world.time().repeat(1000, world::isFaulty, () -> call("GET", "/v1/recent-checkouts", Operator::checkRecent));
        world.time().repeat(1000, world::isFaulty, () -> call("GET", "/v1/waiting-checkouts", this::checkWaiting));
    }

    private void call(String method, String target, Consumer<JsonNode> then) {
        world.client().call(method, target, "", reply -> {
            Violation.unless(reply.isSuccess() || reply.isRetriable(), "a console call failed: %s", reply);
            if (reply.isSuccess()) {
                then.accept(reply.body());
            }
        });
    }

    private void redriveAll(JsonNode list) {
        for (JsonNode checkout : list.path("checkouts")) {
            Violation.unless(checkout.has("waiting"), "a final checkout is listed as stuck: %s", checkout);
            world.time().count("stuck on " + checkout.at("/waiting/cause").asString(), 1);
            call("POST", "/v1/checkouts/" + checkout.path("id").asString() + "/redrive", this::checkRedriven);
        }
    }

    private void checkRedriven(JsonNode timeline) {
        for (JsonNode operation : timeline.path("operations")) {
            Violation.unless(
                    operation.path("status").asString().equals("open") == operation.has("progress"),
                    "the leader drives other calls than the open ones: %s",
                    timeline);
            Violation.unless(
                    operation.at("/progress/next_in_ms").asLong(0) <= LEASE_WAIT_MS,
                    "a call is still paused after a re-drive: %s",
                    timeline);
        }
        world.time().count("re-drives", 1);
    }

    private static void checkOverview(JsonNode overview) {
        Violation.unless(
                !overview.path("books").asString().equals("unbalanced")
                        && !overview.toString().contains("\":-"),
                "the overview can't be right: %s",
                overview);
    }

    private static void checkRecent(JsonNode list) {
        Violation.unless(list.findValues("waiting").isEmpty(), "an open checkout is listed as finished: %s", list);
    }

    private void checkWaiting(JsonNode list) {
        for (JsonNode checkout : list.path("checkouts")) {
            Violation.unless(
                    Set.of("capture_request", "shopper")
                            .contains(checkout.at("/waiting/cause").asString("")),
                    "a checkout that waits for no client is listed as waiting: %s",
                    checkout);
            world.time().count("waiting checkouts listed", 1);
        }
    }

    /** Returns whether every shard answered, since a silent one adds nothing to the total. */
    private boolean checkNoneStuck() {
        JsonNode stuck = world.client().get(OPEN);
        Violation.unless(stuck.path("total").asLong(-1) == 0, "checkouts are stuck after all is final: %s", stuck);
        return stuck.path("silent_shards").asLong(-1) == 0;
    }

    @Override
    public void inspect() {
        world.time().passUntil(world::isReady, 60_000);
        Violation.unless(
                world.time().passUntil(this::checkNoneStuck, HAND_OVER_MS), "a shard stays out of the stuck list");
        world.time().passMs(OVERVIEW_AGE_MS);
        JsonNode overview = world.client().get("/v1/overview");
        Violation.unless(
                overview.at("/checkouts/open").asLong(-1) == 0
                        && overview.at("/unknown_outcomes/count").asLong(-1) == 0,
                "the overview shows open work after all is final: %s",
                overview);
    }
}
