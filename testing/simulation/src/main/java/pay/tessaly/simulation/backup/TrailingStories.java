package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;
import static pay.tessaly.simulation.backup.Promotion.expect;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** One story of an archive that nobody waits for, chosen by the seed. Each starts with a sale in an archive that is on. */
public final class TrailingStories implements Scenario {
    private static final List<Consumer<TrailingStories>> STORIES = List.of(
            TrailingStories::checkoutsGoOnWithoutTheStore,
            TrailingStories::aSaleThatTheStoreNeverHeardOfIsRecovered,
            TrailingStories::soIsTheCaptureOfAHold,
            TrailingStories::aSwitchLeavesTheLastEpochWhole,
            TrailingStories::aRestoreLosesOnlyTheLastSeconds,
            TrailingStories::waitingAgainLosesNothing,
            TrailingStories::theLastCutKeepsWhatItNeeds,
            TrailingStories::soIsOneBehindManyOtherBreaks,
            TrailingStories::aStandbyThatIsLostAtItsClaimPassesTheLossOn);

    public static final int COUNT = STORIES.size();

    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "%s", "legs": [{"seller": "%s", "amount": 1000}]}""";
    private static final String FIRST = "/v1/checkouts/first";
    private static final String PAYOUT = "/v1/sellers/a/payouts/p";
    private static final long MOST_LOST_MS = 5000;
    private static final long MINUTE_MS = 60_000;

    private final World world;
    private final Timeline time;
    private final Client client;
    private final MemoryStore store;
    private final ArchiveOperator operator;
    private final RestoreSteps steps;
    private final Map<String, Long> completedAtMs = new TreeMap<>();
    private boolean isSelling;

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(3, 0)
                .withShards(2, 2)
                .withLogSegmentBytes(200_000)
                .withKeyTtlMs(86_400_000)
                .withFaultyMs(1);
    }

    public TrailingStories(World world) {
        this.world = world;
        time = world.time();
        client = world.client();
        store = world.store();
        operator = new ArchiveOperator(world);
        steps = new RestoreSteps(world);
    }

    @Override
    public void inspect() {
        world.gateway().setWeather(Weather.INSTANT);
        Enabling.atOnce(world);
        sell(FIRST);
        STORIES.get(Math.floorMod(time.seed() - 1, COUNT)).accept(this);
    }

    private void checkoutsGoOnWithoutTheStore() {
        world.anyMachine().kill();
        time.passMs(5000);
        Runnable mend = store.cutOff(_ -> true);
        // At a live node, since the payout must be taken before the nodes notice the outage.
        Machine live =
                world.machines().stream().filter(Machine::isUp).findFirst().orElseThrow();
        client.call(live, "PUT", PAYOUT, "{\"currency\": \"USD\", \"amount\": 100}", _ -> {});
        time.passMs(time.between(3000, 30_000));
        switchTo(false, "open");
        sell("/v1/checkouts/second");
        expect(client.await("GET", PAYOUT, ""), "status", "pending");
        String refund = FIRST + "/refunds/r";
        client.insist("PUT", refund, "{\"seller\": \"a\", \"amount\": 5}", _ -> {});
        time.passMs(20_000);
        Violation.unless(client.await("GET", refund, "").status() == 404, "a refund was taken before the store knew");
        Violation.unless(made(OperationType.PAYOUT) == 0, "a payout was made before the store knew");

        mend.run();
        awaitState("trailing");
        time.passMs(MOST_LOST_MS + 5000);
        loseAll();
        expect(client.await("GET", PAYOUT, ""), "status", "paid");
        expect(client.await("GET", refund, ""), "status", "succeeded");
    }

    private void aSaleThatTheStoreNeverHeardOfIsRecovered() {
        recoversWithoutTheStoresWord(() -> sell("/v1/checkouts/second"));
    }

    private void soIsOneBehindManyOtherBreaks() {
        loseWithoutTheStoresWord(() -> sell("/v1/checkouts/second"));
        time.passMs(MINUTE_MS);
        for (int row = 0; row < 5000; row++) {
            world.gateway().control("POST", "/sim/unknown-rows", "{\"currency\": \"USD\", \"amount\": 1}");
        }
        expect(operator.tryToPromote(), "stage", "replaying");
    }

    private void soIsTheCaptureOfAHold() {
        expect(
                client.await("PUT", "/v1/checkouts/second?wait=5", ORDER.formatted("manual", "a")),
                "status",
                "authorized");
        recoversWithoutTheStoresWord(
                () -> expect(client.await("POST", "/v1/checkouts/second/capture?wait=9", ""), "status", "completed"));
    }

    private void loseWithoutTheStoresWord(Runnable sale) {
        Runnable mend = store.cutOff(_ -> true);
        switchTo(false, "open");
        sale.run();
        world.machines().forEach(Machine::destroy);
        mend.run();
        loseAll();
    }

    private void recoversWithoutTheStoresWord(Runnable sale) {
        loseWithoutTheStoresWord(sale);
        world.gateway()
                .onCall((caller, request) ->
                        Violation.unless(request.method().equals("GET"), "%s wrote to the gateway again", caller));
        expect(operator.tryToPromote(ArchiveOperator.AS_WHOLE), "code", "payments_missing");
        expect(operator.tryToPromote(""), "stage", "replaying");
        steps.await("can_resume");
        sale.run();
        expect(client.await("POST", "/v1/restore/resume", "{}"), "code", "old_nodes_unfenced");
        expect(operator.tryToPromote(), "stage", "replaying");
        steps.resume("{}");
        time.passMs(30_000);
        Reply balance = client.await("GET", "/v1/accounts/seller:a:payable?currency=USD", "");
        Violation.unless(balance.number("balance") == 2000, "the lost sale wasn't booked once: %s", balance);
        Violation.unless(client.get("/v1/reconciliation").path("open_breaks").asInt() == 0, "its break is still open");
    }

    private void aStandbyThatIsLostAtItsClaimPassesTheLossOn() {
        loseWithoutTheStoresWord(() -> sell("/v1/checkouts/second"));
        String claim = new Names(operator.liveClusterId()).successor();
        BooleanSupplier isClaimed = () -> store.objects().containsKey(claim);
        Runnable mend = store.refuseWrites(_ -> isClaimed.getAsBoolean());
        time.repeat(
                1000, () -> !isClaimed.getAsBoolean(), () -> client.call("POST", "/v1/restore/promote", "", _ -> {}));
        Violation.unless(time.passUntil(isClaimed, MINUTE_MS), "the archive wasn't claimed");
        world.machines().forEach(Machine::destroy);
        mend.run();
        loseAll();
        expect(operator.tryToPromote(), "stage", "replaying");
    }

    /** The store hears nothing of the new epoch, and the nodes hear of it one by one. */
    private void aSwitchLeavesTheLastEpochWhole() {
        String next = new Names(operator.liveClusterId()).epoch(2).root();
        Runnable mend = store.refuseWrites(name -> name.startsWith(next));
        keepSelling();
        time.repeat(1, () -> isSelling, this::checkNoGateOpensBesideOldUploads);
        switchTo(false, "open");
        time.passMs(2000);
        loseAll();
        mend.run();
        expect(operator.tryToPromote(), "stage", "replaying");
    }

    private void checkNoGateOpensBesideOldUploads() {
        List<ArchiveSetting.Stage> stages = world.machines().stream()
                .map(machine -> requireNonNull(
                                ArchiveSetting.of(machine.node().view().newest()))
                        .stage())
                .toList();
        if (stages.contains(ArchiveSetting.Stage.ON) && stages.contains(ArchiveSetting.Stage.OPEN)) {
            time.fail("a node has opened its gates while another adds to the complete epoch", null);
        }
    }

    private void aRestoreLosesOnlyTheLastSeconds() {
        store.delay(20, 200);
        switchTo(false, "trailing");
        keepSelling();
        time.passMs(time.between(8000, 12_000));
        long lostMs = time.nowMs();
        loseAll();
        Violation.unless(completedAtMs.size() > 100, "only %d sales were made", completedAtMs.size());
        completedAtMs.forEach((path, atMs) -> {
            if (atMs < lostMs - MOST_LOST_MS) {
                expect(client.await("GET", path, ""), "status", "completed");
            }
        });
        Reply hasty = client.await("POST", "/v1/restore/promote", "{\"recover\": false}");
        Violation.unless(hasty.status() == 422, "it went live with no recovery: %s", hasty);
        expect(operator.tryToPromote(), "stage", "replaying");
        awaitState("trailing");
    }

    private void waitingAgainLosesNothing() {
        switchTo(false, "trailing");
        keepSelling();
        switchTo(true, "on");
        loseAll();
        operator.promote();
        completedAtMs.keySet().forEach(path -> expect(client.await("GET", path, ""), "status", "completed"));
    }

    private void theLastCutKeepsWhatItNeeds() {
        switchTo(false, "trailing");
        time.passMs(5000);
        Runnable mend = store.refuseWrites(name -> name.contains("/cut/"));
        sell("/v1/checkouts/second");
        time.passMs(22 * MINUTE_MS);
        List<String> cuts = store.objects().keySet().stream()
                .filter(name -> name.contains("/cut/"))
                .toList();
        Violation.unless(cuts.size() == 1, "these cuts are kept: %s", cuts);
        Reply status = client.await("GET", Enabling.PATH, "");
        Violation.unless(status.number("lag_ms") > 20 * MINUTE_MS, "the lag doesn't show: %s", status);
        world.machines().forEach(Machine::destroy);
        mend.run();
        loseAll();
        expect(client.await("GET", FIRST, ""), "status", "completed");
    }

    private void keepSelling() {
        isSelling = true;
        time.repeat(20, () -> isSelling, () -> {
            String path = "/v1/checkouts/c" + time.nowUs();
            client.call(
                    "PUT",
                    path + "?wait=3",
                    ORDER.formatted("automatic", "s" + time.random().nextInt(8)),
                    reply -> {
                        if (isSelling && reply.text("status").equals("completed")) {
                            completedAtMs.put(path, time.nowMs());
                        }
                    });
        });
        time.passMs(1000);
    }

    private void switchTo(boolean waits, String state) {
        Reply reply = client.await("PUT", Enabling.PATH, Enabling.waiting(waits));
        Violation.unless(reply.isSuccess(), "the switch failed: %s", reply);
        awaitState(state);
    }

    private void awaitState(String state) {
        long deadlineMs = time.nowMs() + 20_000;
        for (JsonNode now = client.get(Enabling.PATH);
                !now.path("state").asString().equals(state);
                now = client.get(Enabling.PATH)) {
            Violation.unless(time.nowMs() < deadlineMs, "the archive isn't %s: %s", state, now);
            time.passMs(100);
        }
    }

    private void loseAll() {
        isSelling = false;
        world.machines().forEach(Machine::destroy);
        operator.start(operator.takeOver(() -> {}), 3);
    }

    private void sell(String path) {
        expect(client.await("PUT", path + "?wait=9", ORDER.formatted("automatic", "a")), "status", "completed");
    }

    private long made(OperationType type) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == type)
                .count();
    }
}
