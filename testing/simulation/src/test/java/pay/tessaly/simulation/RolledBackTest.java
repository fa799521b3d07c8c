package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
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

    @Test
    void anOperatorCanAcceptTheLossAtOneNode() {
        List<MemoryDisk> old = copyAfterASale();
        trade(world.machine("n0"));
        restartOn(old);
        time.passMs(10_000);

        Machine one = world.machine("n1");
        one.kill();
        one.acceptDataLoss(true);
        one.start();
        time.passMs(30_000);

        assertThat(statusesOf(world, "GET", SALE, "")).containsExactly(404);
        assertThat(world.placement().orElseThrow().settings()).containsKey("paused/payouts");
    }

    @Test
    void whileTheFeedIsDownOnlyPayoutsAndDenialsWait() {
        List<MemoryDisk> own = copyAfterASale();
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/settlements") ? Response.NO_ANSWER : null);
        restartOn(own);

        assertThat(world.client()
                        .await("PUT", SALE + "1?wait=9", Probe.CHECKOUT)
                        .text("status"))
                .isEqualTo("completed");
        assertThat(statusesOf(world, "GET", SALE, "")).containsExactly(503);
        assertThat(statusesOf(world, "PUT", PAYOUTS + "p", PAYOUT)).containsExactly(503);

        world.gateway().intercept(_ -> null);
        assertThat(world.client().await("PUT", PAYOUTS + "p?wait=9", PAYOUT).text("status"))
                .isEqualTo("paid");
    }

    @Test
    void aNewClusterNeedsNoFeed() {
        world.gateway().intercept(_ -> Response.NO_ANSWER);
        world.found();

        assertThat(statusesOf(world, "GET", SALE, "")).containsExactly(404);
    }

    @Test
    void oneNodeAtATimeRestartsWithoutTheFeed() {
        copyAfterASale();
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/settlements") ? Response.NO_ANSWER : null);
        for (Machine each : world.machines()) {
            each.cutPower();
            each.start();
            time.passMs(5000);
        }

        assertThat(statusesOf(world, "GET", SALE, "")).containsExactly(404);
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
        assertThat(statusesOf(world, "GET", "/v1/accounts/seller:probe:payable?currency=GBP", ""))
                .containsExactly(503);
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
