package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashRange;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.FalseDeath;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Every replica that had a write goes back to a copy of its folder. Only the gateway's feed can show that. */
class RolledBackTest {
    static final String HOLD = Probe.CHECKOUT.replaceFirst("\\{", "{\"capture\": \"manual\", ");

    private static final String SALE = "/v1/checkouts/sale";
    private static final String BALANCE = "/v1/accounts/seller:probe:payable?currency=GBP";
    private static final String PAYOUTS = "/v1/sellers/probe/payouts/";
    private static final String PAYOUT = "{\"currency\": \"GBP\", \"amount\": 90}";

    private final Timeline time = new Timeline(1, null);
    private final Shape shape = Shape.small(time)
            .withNodes(3, 0)
            .withShards(1, 1)
            .withLogSegmentBytes(1 << 20)
            .withKeyTtlMs(86_400_000);
    private World world = new World(time, shape);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disksThatAllGoBackDenyNoSaleAndPayNobodyTwice(boolean isFromBeforeTheUpgrade) {
        if (isFromBeforeTheUpgrade) {
            world = new World(time, shape, FeatureLevel.V0_5);
        }
        List<MemoryDisk> old = copyAfterASale();
        trade(world.machine("n0"));
        List<MemoryDisk> newest = copy();

        for (int start = 0; start < 2; start++) {
            restartOn(start == 0 ? old : copy());
            assertRefusals();
        }

        restartOn(newest);
        assertThat(world.client().get(SALE).path("status").asString()).isEqualTo("completed");
    }

    @Test
    void norDoTwoBesideAThirdThatRanOnAndLagged() {
        List<MemoryDisk> old = copyAfterASale();
        Runnable heal = FalseDeath.of(world.machine("n2"), world);
        trade(world.machine("n0"));
        world.wires().censorWith((_, _, packet) -> Censor.without(packet, _ -> true));
        world.machines().subList(0, 2).forEach(Machine::cutPower);
        heal.run();
        time.passMs(1000);
        world.wires().censorWith((_, _, packet) -> packet);
        restartOn(old.subList(0, 2));

        assertRefusals();
    }

    @Test
    @ExpectedToFail(value = "all-old-disks-deny-sales", withExceptions = AssertionError.class)
    void norAHoldThatLeftNoRow() {
        List<MemoryDisk> old = copyAfterASale();
        world.client().await("PUT", SALE + "?wait=9&until=authorized", HOLD);
        restartOn(old);

        assertThat(statusesOf(world, "GET", SALE, "")).doesNotContain(404);
    }

    @Test
    void norTwoThatTheThirdHearsOneAfterTheOther() {
        List<MemoryDisk> old = copyAfterASale();
        world.client().await("PUT", SALE + "1?wait=9", Probe.CHECKOUT);
        Machine lagging = world.machine("n2");
        dropBetween(lagging, world.machines());
        time.passMs(2000);
        trade(world.machine("n0"));
        restartOn(old.subList(0, 2));
        time.passMs(2000);

        dropBetween(lagging, List.of(world.machine("n1")));

        assertRefusals();
    }

    private void dropBetween(Machine one, List<Machine> others) {
        world.wires()
                .censorWith((from, to, packet) -> Censor.without(
                        packet, _ -> (from == one && others.contains(to)) || (to == one && others.contains(from))));
    }

    @Test
    void aLedgerOnOtherNodesHearsOfALostRefund() {
        world = new World(time, shape.withNodes(9, 0));
        List<MemoryDisk> old = copyAfterASale();
        Placement placement = world.placement().orElseThrow();
        assertThat(placement
                        .shard(1)
                        .involves(placement.shard(2).node(placement.shard(2).preferred())))
                .isFalse();
        world.client().await("PUT", SALE + "0/refunds/r?wait=9", "{\"seller\": \"probe\", \"amount\": 100}");
        restartOn(old);
        time.passMs(10_000);

        assertThat(statusesOf(world, "PUT", PAYOUTS + "p", PAYOUT)).containsExactly(503);
    }

    @ParameterizedTest
    @CsvSource({"86400000, false, true", "86400000, true, false", "40000, false, false"})
    void aLostOrderIsTakenAgainOnlyIfItsKeysWillReplayAllThatHappened(
            long keyTtlMs, boolean wasRefunded, boolean isTaken) {
        world = new World(time, shape.withKeyTtlMs(keyTtlMs));
        List<MemoryDisk> old = copyAfterASale();
        trade(world.machine("n0"));
        if (wasRefunded) {
            world.client().await("PUT", SALE + "/refunds/r?wait=9", "{\"seller\": \"probe\", \"amount\": 5}");
        }
        int operations = world.gateway().operations().size();
        restartOn(old);
        time.passMs(45_000);

        assertThat(statusesOf(world, "PUT", SALE + "?wait=9", Probe.CHECKOUT)).containsExactly(isTaken ? 200 : 503);
        assertThat(world.gateway().operations()).hasSize(operations);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOperatorCanAcceptTheLossAtOneNode(boolean isFeedDown) {
        List<MemoryDisk> old = copyAfterASale();
        trade(world.machine("n0"));
        if (isFeedDown) {
            stopTheFeed();
        }
        restartOn(old);
        time.passMs(isFeedDown ? 70_000 : 10_000);

        Machine one = world.machine("n1");
        one.kill();
        one.acceptDataLoss(true);
        one.start();
        time.passMs(30_000);

        assertThat(statusesOf(world, "GET", SALE, "")).containsExactly(404);
        assertThat(world.placement().orElseThrow().settings()).containsKey("paused/payouts");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noStatusOrBalanceGoesBack(boolean isFeedDown) {
        copyAfterASale();
        world.client().await("PUT", SALE + "?wait=9&until=authorized", HOLD);
        time.passMs(3000);
        List<MemoryDisk> old = copy();
        world.client().await("POST", SALE + "/capture?wait=9", "");
        world.client().await("PUT", SALE + "0/refunds/r?wait=9", "{\"seller\": \"probe\", \"amount\": 5}");
        if (isFeedDown) {
            stopTheFeed();
        }
        restartOn(old);

        assertThat(List.of(SALE, SALE + "0", SALE + "0/refunds", "/v1/events", BALANCE))
                .allSatisfy(
                        path -> assertThat(statusesOf(world, "GET", path, "")).containsExactly(503));
        assertThat(statusesOf(world, "PUT", SALE, HOLD)).containsExactly(503);
        assertThat(statusesOf(world, "POST", SALE + "/cancel", "")).containsExactly(503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSplitLetsNoChildDenyWhatItsParentHasLost(boolean isFeedDown) {
        List<MemoryDisk> old = copyAfterASale();
        List<String> lost = IntStream.range(1, 9).mapToObj(each -> SALE + each).toList();
        lost.forEach(sale -> world.client().await("PUT", sale + "?wait=9", Probe.CHECKOUT));
        if (isFeedDown) {
            stopTheFeed();
        }
        restartOn(old);
        world.client().await("PUT", "/v1/cluster/checkout-shards", "{\"count\": 2}");
        time.passMs(30_000);

        assertThat(lost)
                .allSatisfy(
                        sale -> assertThat(statusesOf(world, "GET", sale, "")).containsExactly(503));
    }

    @Test
    void aPayoutThatWasOpenInTheCopiesIsNotMadeBesideItsReplacement() {
        world.gateway().showClosing();
        copyAfterASale();
        world.gateway().intercept(request -> request.target().equals("/v1/payouts") ? Response.NO_ANSWER : null);
        world.client().await("PUT", PAYOUTS + "first", PAYOUT);
        time.passMs(3000);
        List<MemoryDisk> old = copy();
        String word = "{\"reference\": \"%s:p:probe:first:1\", \"outcome\": \"failed\"}"
                .formatted(world.placement().orElseThrow().clusterName());
        world.client().await("POST", "/v1/stuck-calls/settle", word);
        time.passMs(60_000);
        world.gateway().intercept(_ -> null);
        assertThat(world.client()
                        .await("PUT", PAYOUTS + "second?wait=9", PAYOUT)
                        .text("status"))
                .isEqualTo("paid");

        assertThat(callsAfterRestartOn(old)).isEmpty();
    }

    @Test
    void norDoesAHoldExpireThatHasBeenCaptured() {
        copyAfterASale();
        world.client().await("PUT", SALE + "?wait=9&until=authorized", HOLD);
        time.passMs(3000);
        List<MemoryDisk> old = copy();
        world.client().await("POST", SALE + "/capture?wait=9", "");
        long weekMs = 7 * 86_400_000L;
        world.gateway().setDateErrorMs(weekMs);
        world.machines().forEach(each -> each.setWallErrorMs(weekMs));

        assertThat(callsAfterRestartOn(old)).isEmpty();
        assertThat(world.client().get("/v1/cluster").toString()).contains("lack payments that a gateway has settled");
    }

    private List<String> callsAfterRestartOn(List<MemoryDisk> old) {
        List<String> calls = new ArrayList<>();
        world.gateway().onCall((_, request) -> {
            if (request.method().equals("POST") && !request.target().equals(HttpGateway.CLOSE_PATH)) {
                calls.add(request.target());
            }
        });
        restartOn(old);
        time.passMs(90_000);
        return calls;
    }

    @Test
    void whileTheFeedIsDownEverythingWaits() {
        List<MemoryDisk> own = copyAfterASale();
        stopTheFeed();
        restartOn(own);
        time.passMs(5000);

        assertThat(statusesOf(world, "PUT", SALE + "1", Probe.CHECKOUT)).containsExactly(503);
        assertThat(statusesOf(world, "GET", SALE, "")).containsExactly(503);
        assertThat(statusesOf(world, "PUT", PAYOUTS + "p", PAYOUT)).containsExactly(503);

        world.gateway().intercept(_ -> null);
        assertThat(world.client()
                        .await("PUT", SALE + "1?wait=9", Probe.CHECKOUT)
                        .text("status"))
                .isEqualTo("completed");
        assertThat(world.client().await("PUT", PAYOUTS + "p?wait=9", PAYOUT).text("status"))
                .isEqualTo("paid");
    }

    /** It still gets the feed, and stays in office for a while since its followers have been slow. */
    @Test
    void aDeposedLeaderTakesNoSaleOfItsSuccessorForALoss() {
        restartOn(copyAfterASale());
        world.gateway().setWeather(Weather.INSTANT);
        time.passMs(9000);
        Machine deposed = world.machines().stream()
                .filter(each -> each.leads(1))
                .findFirst()
                .orElseThrow();
        List<Machine> others =
                world.machines().stream().filter(each -> each != deposed).toList();
        others.forEach(each -> each.delayLogWrites(3000));
        world.client().call(deposed, "PUT", SALE + "1", Probe.CHECKOUT, _ -> {});
        time.passMs(1000);
        others.forEach(each -> each.delayLogWrites(0));
        time.passMs(1800);
        world.wires()
                .censorWith((from, to, packet) -> Censor.without(
                        packet,
                        message -> (from == deposed || to == deposed)
                                && message.type() == Message.Type.PEER
                                && message.target() == 1));
        world.client().await(others::getFirst, "PUT", SALE + "?wait=9", Probe.CHECKOUT);
        time.passMs(1500);
        assertThat(deposed.leads(1)).isTrue();
        assertThat(time.passUntil(
                        () -> deposed.node().view().health().report().fails(HealthReport.ROLLBACK_CHECK), 5000))
                .isFalse();
        world.wires().censorWith((_, _, packet) -> packet);
        time.passMs(5000);

        assertThat(statusesOf(world, "GET", BALANCE, "")).containsExactly(200);
    }

    @Test
    void aShardThatIsWholeShowsAFullRefundBesideOneThatIsNot() {
        world = new World(time, shape.withShards(2, 1));
        IntFunction<String> onShard = shard -> IntStream.iterate(0, each -> each + 1)
                .mapToObj(each -> "c" + each)
                .filter(id -> HashRange.of(id, 2) == shard)
                .map(id -> "/v1/checkouts/" + id)
                .findFirst()
                .orElseThrow();
        String refund = onShard.apply(0) + "/full-refunds/all";
        world.found();
        world.client().await("PUT", onShard.apply(0) + "?wait=9", Probe.CHECKOUT);
        world.client().await("PUT", refund + "?wait=9", "{}");
        time.passMs(10_000);
        List<MemoryDisk> old = copy();
        world.client().await("PUT", onShard.apply(1) + "?wait=9", Probe.CHECKOUT);
        restartOn(old);
        time.passMs(10_000);

        assertThat(statusesOf(world, "GET", refund, "")).containsExactly(200);
    }

    @Test
    void aWellFeedEndsTheDoubtSoon() {
        assertThat(statusesSoonAfterARestart(Integer.MAX_VALUE)).containsExactly(404);
    }

    @Test
    void soDoesOneThatLosesEveryThirdRead() {
        assertThat(statusesSoonAfterARestart(3)).containsExactly(404);
    }

    private Set<Integer> statusesSoonAfterARestart(int readsForEachLost) {
        List<MemoryDisk> own = copyAfterASale();
        int[] reads = {0};
        world.gateway().setWeather(Weather.INSTANT);
        world.gateway().delayIntercepted(30_000);
        world.gateway()
                .intercept(
                        request -> request.target().startsWith("/v1/settlements") && ++reads[0] % readsForEachLost == 0
                                ? Response.NO_ANSWER
                                : null);
        restartOn(own);
        time.passMs(7000);
        return statusesOf(world, "GET", SALE, "");
    }

    @Test
    void aNewClusterNeedsNoFeed() {
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/settlements") ? Response.NO_ANSWER : null);
        world.found();

        assertThat(statusesOf(world, "GET", SALE, "")).containsExactly(404);
    }

    @Test
    void oneNodeAtATimeRestartsWithoutTheFeed() {
        copyAfterASale();
        stopTheFeed();
        for (Machine each : world.machines()) {
            each.cutPower();
            each.start();
            time.passMs(5000);
        }

        assertThat(statusesOf(world, "GET", SALE, "")).containsExactly(404);
    }

    private void stopTheFeed() {
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/settlements") ? Response.NO_ANSWER : null);
    }

    private List<MemoryDisk> copyAfterASale() {
        world.found();
        world.client().await("PUT", SALE + "0?wait=9", Probe.CHECKOUT);
        time.passMs(10_000);
        return copy();
    }

    private void trade(Machine at) {
        Client client = world.client();
        assertThat(client.await(() -> at, "PUT", PAYOUTS + "first?wait=9", PAYOUT)
                        .text("status"))
                .isEqualTo("paid");
        client.await(() -> at, "PUT", SALE + "?wait=9", Probe.CHECKOUT);
    }

    private void assertRefusals() {
        assertThat(statusesOf(world, "GET", SALE, "")).containsExactly(503);
        assertThat(statusesOf(world, "PUT", PAYOUTS + "second", PAYOUT)).containsExactly(503);
        assertThat(statusesOf(world, "GET", BALANCE, "")).containsExactly(503);
        assertThat(world.client().get("/v1/cluster").toString()).contains("lack payments that a gateway has settled");
    }

    private List<MemoryDisk> copy() {
        return world.machines().stream().map(each -> each.disk().copy()).toList();
    }

    private void restartOn(List<MemoryDisk> disks) {
        for (int each = 0; each < disks.size(); each++) {
            world.machines().get(each).replaceDisk(disks.get(each));
        }
        world.machines().forEach(Machine::start);
    }

    /** All that a request gets while it is sent again and again for 20 s. */
    static Set<Integer> statusesOf(World world, String method, String target, String json) {
        Set<Integer> statuses = new TreeSet<>();
        for (int sent = 0; sent < 200; sent++) {
            world.client().call(world.machine("n0"), method, target, json, reply -> statuses.add(reply.status()));
            world.time().passMs(100);
        }
        return statuses;
    }
}
