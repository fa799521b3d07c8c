package pay.tessaly.simulation.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.upload.StoreCalls;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.objects.ArchiveKey;
import pay.tessaly.cluster.objects.EncryptedStore;
import pay.tessaly.cluster.restore.BlockingStore;
import pay.tessaly.cluster.restore.Succession;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.script.Candidacies;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.store.LostOrders;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;

/** A store that is down, slow, shared or wrong costs time, and never an answer or the cluster. */
class TroubledStoreTest extends ArchivedShop {
    private static final long MINUTE_MS = 60_000;

    @BeforeEach
    void archiveASale() {
        Enabling.atOnce(world);
        sell(1);
    }

    @Test
    void aSettingActsAtOnceButIsShownOnlyOnceItIsStored() {
        shop.call("POST", "/v1/keys", "{\"name\": \"leaked\", \"scope\": \"read-only\"}");
        Runnable mend = store.refuseWrites(_ -> true);
        assertThat(once("DELETE", "/v1/keys/leaked").status()).isEqualTo(504);
        assertThat(once("POST", "/v1/intake/payouts/pause").isRetriable()).isTrue();
        assertThat(once("DELETE", "/v1/keys/leaked").isRetriable()).isTrue();
        assertThat(List.of("/v1/keys", "/v1/intake", "/v1/webhooks", "/v1/gateways"))
                .allMatch(path -> once("GET", path).status() == 503);
        assertThat(once("GET", "/v1/overview").body().required("paused")).isEmpty();
        mend.run();
        assertThat(world.client().get("/v1/keys").findValuesAsString("revoked")).contains("true");
    }

    @Test
    void aNodeThatCannotSeeTheSealAnswersNoRead() {
        store.cutOff(client -> !client.equals(ArchiveOperator.NAME));
        operator.takeOver(() -> {});
        assertThat(List.of(
                        "/v1/checkouts/c0",
                        "/v1/checkouts/none",
                        "/v1/accounts/seller:a:payable?currency=USD",
                        "/v1/keys"))
                .allMatch(path -> once("GET", path).status() == 503);
    }

    @Test
    void aProxysPageIsNoSeal() {
        Runnable mend = store.showMaintenancePage();
        time.passMs(15_000);
        mend.run();
        assertThat(world.machines()).allMatch(Machine::isUp);
        time.passMs(5000);
        sell(1);
    }

    @Test
    void aDamagedSealIsOne() {
        store.objects().put(new Names(operator.liveClusterId()).sealed(), new byte[3]);
        time.passMs(3000);
        assertThat(world.machines()).noneMatch(Machine::isUp);
    }

    @Test
    void emptyListingsDeleteNothingThatIsNeeded() {
        time.passMs(10_000);
        Runnable makeRoom = store.refuseWrites(name -> name.contains("/base/"));
        sell(3);
        Runnable mend = store.hideFromListings(folder -> folder.contains("/base/"));
        time.passMs(21 * MINUTE_MS);
        world.machines().forEach(Machine::destroy);
        mend.run();
        makeRoom.run();
        assertRestoresAll();
    }

    @Test
    void theLossOfTheNewestObjectsIsNoticed() {
        time.passMs(10_000);
        List<String> before = objectsIn("/log/");
        shop.order("held", Shop.MANUAL, "a");
        time.passMs(400);
        world.machines().forEach(Machine::destroy);
        objectsIn("/log/").stream().filter(name -> !before.contains(name)).forEach(store.objects()::remove);
        assertThatThrownBy(() -> operator.takeOver(() -> {})).hasMessageContaining("is missing from the archive");
        assertThat(objectsIn("/sealed")).isEmpty();
        operator.acceptLoss();
        assertThat(operator.takeOver(() -> {}).copy().source().isComplete()).isFalse();
    }

    /** The store takes the objects after a hole, but no later one that would say that the hole was ever filled. */
    @Test
    void aWarmStandbyGivesWhatANewFolderGivesFromACopyWithAHole() {
        time.passMs(10_000);
        Map<String, String> holes = new HashMap<>();
        Runnable mend = store.refuseWrites(name -> name.contains("/log/")
                && name.equals(holes.computeIfAbsent(name.substring(0, name.lastIndexOf('/')), _ -> name)));
        for (String id : List.of("x", "y")) {
            world.client().call("PUT", "/v1/sellers/a/payout-holds/" + id, "{\"reason\": \"a check\"}", _ -> {});
            time.passMs(100);
        }
        Map<String, byte[]> copy = Map.copyOf(store.objects());
        mend.run();
        time.passUntil(() -> store.objects().keySet().containsAll(holes.values()), 2000);
        world.machines().forEach(Machine::destroy);
        Map<Integer, Long> whole = operator.drill().copy().historyEnds();
        store.objects().clear();
        store.objects().putAll(copy);
        assertThat(new ArchiveOperator(world).drill().copy().historyEnds())
                .isNotEqualTo(whole)
                .isEqualTo(operator.drill().copy().historyEnds());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void historyThatTheStoreSpoilsIsWrittenAgain(boolean isLost) {
        sell(150);
        spoilOldHistory(isLost);
        time.passMs(6 * MINUTE_MS);
        assertRestoresAll();
    }

    @Test
    void orIsReportedIfItWasEvicted() {
        loseEvictedHistory();
        assertThat(status().path("problems").toString()).contains("the store has lost or damaged");
    }

    @Test
    @ExpectedToFail("evicted-history-has-one-copy")
    void anEvictedOrderOutlivesTheLossOfOneObject() {
        loseEvictedHistory();
        assertThat(once("GET", "/v1/checkouts/c0").status()).isEqualTo(200);
    }

    private void loseEvictedHistory() {
        sell(150);
        Enabling.atOnce(world).keepNothingLocal();
        time.passMs(40_000);
        spoilOldHistory(true);
        restartAll();
        time.passMs(6 * MINUTE_MS);
    }

    @Test
    void aNeighbourWithAnotherKeyDoesNoHarm() {
        String name = world.placement().orElseThrow().clusterName();
        Names own = new Names(operator.liveClusterId());
        var theirs = new EncryptedStore(
                store.plain("staging"), new ArchiveKey("another", ArchiveKey.VARIABLE), Runnable::run);
        var _ = theirs.put(new Names(1).epoch(1).placement(1), new byte[1]);
        var _ = theirs.put(new Names(2).predecessor(), new byte[1]);
        time.passMs(100);
        var succession = new Succession(new BlockingStore(store.open("a tool", Runnable::run), operator));
        assertThat(succession.liveCluster(name).names()).isEqualTo(own);
        assertThat(succession.liveCluster(own.root()).names()).isEqualTo(own);
        assertThatThrownBy(() -> succession.liveCluster(null)).hasMessageContaining("--cluster " + own.root());
    }

    @Test
    void theLagOfATrailingArchiveOutlivesRestarts() {
        trail("trailing");
        Runnable mend = store.cutOff(_ -> true);
        time.passMs(MINUTE_MS);
        world.machines().forEach(Machine::startWithoutArchive);
        restartAll();
        time.passMs(30_000);
        assertThat(status().path("lag_ms").asLong()).isGreaterThan(85_000);
        mend.run();
        time.passMs(15_000);
        assertThat(status().path("lag_ms").asLong()).isLessThan(5000);
    }

    @Test
    @ExpectedToFail("store-that-missed-the-switch-looks-complete")
    void aStoreThatMissedTheSwitchDoesNotPassForComplete() {
        Runnable mend = store.cutOff(_ -> true);
        trail("open");
        shop.call("PUT", "/v1/sellers/a/payout-holds/h", "{\"reason\": \"a check\"}");
        world.machines().forEach(Machine::destroy);
        mend.run();
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(operator.tryToPromote().text("stage")).isNotEqualTo("live");
    }

    @Test
    void aSplitLeavesEachEvictedSaleWaitingInOneShard() {
        world.gateway().intercept(request -> request.target().startsWith("/v1/settlements") ? Shop.DOWN : null);
        sell(150);
        Enabling.atOnce(world).keepNothingLocal();
        time.passMs(40_000);
        long waiting =
                world.client().get("/v1/reconciliation").required("in_flight").asLong();
        shop.call("PUT", "/v1/cluster/checkout-shards", "{\"count\": 2}");
        time.passMs(40_000);
        assertThat(world.client()
                        .get("/v1/reconciliation")
                        .required("in_flight")
                        .asLong())
                .isEqualTo(waiting)
                .isGreaterThanOrEqualTo(150);
    }

    @Test
    void aSlowLinkCarriesLittleTwice() {
        store.limitLink(100_000);
        byte[] base = new byte[250_000];
        time.random().nextBytes(base);
        Node node = world.machines().getFirst().node();
        Loop loop = node.reactors().getFirst().loop();
        StoreCalls calls = requireNonNull(node.archive().uplink(loop)).calls(loop, () -> true);
        List<Integer> stored = new ArrayList<>();
        loop.execute(() ->
                IntStream.range(0, 12).forEach(each -> calls.put("large/" + each, base, () -> stored.add(each))));
        time.passMs(40_000);
        assertThat(stored).hasSize(12);
        assertThat(store.largeBytesSent()).isLessThan(18L * base.length);
    }

    /** The cut is taken while a sale waits in the outbox, so the restore posts it. */
    @Test
    void theRestoringMachinesClockDatesNothing() {
        trail("trailing");
        world.wires()
                .censorWith((_, _, packet) -> Censor.without(
                        packet, message -> message.type() == Message.Type.WRITE && message.target() > 1));
        shop.order("owed", "", "a", "b", "c", "d", "e");
        time.passMs(3000);
        world.machines().forEach(Machine::destroy);
        world.wires().censorWith((_, _, packet) -> packet);
        operator.setWallErrorMs(Duration.ofDays(1).toMillis());
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(world.client().get("/v1/journal").findValuesAsString("posted_at"))
                .hasSize(6)
                .allMatch(at -> Instant.parse(at).toEpochMilli() < Timeline.EPOCH_MS + time.nowMs());
    }

    /** The store hears nothing of the new epoch. The member hears of nothing but its checkout shard, which it comes to lead again. */
    @Test
    void aMemberThatMissedTheSwitchLeavesTheLastEpochWhole() {
        time.passMs(10_000);
        String next = new Names(operator.liveClusterId()).epoch(2).root();
        store.refuseWrites(name -> name.startsWith(next));
        Machine stale = leaderOfCheckouts();

        Wires.Censor onlyItsShard = (_, to, packet) -> Censor.without(
                packet, message -> to == stale && (message.type() != Message.Type.PEER || message.target() != 1));
        world.wires().censorWith(onlyItsShard);
        time.passMs(30_000);
        Machine leader = leaderOfCheckouts();
        assertThat(leader).isNotSameAs(stale);
        world.client().call(leader, "PUT", Enabling.PATH, Enabling.waiting(false), _ -> {});
        time.passMs(15_000);
        orderAt(leader, "unarchived");
        time.passMs(5000);
        assertThat(shop.made(OperationType.CAPTURE)).hasSize(2);
        world.wires()
                .censorWith((from, to, packet) -> Censor.without(
                        onlyItsShard.cut(from, to, packet),
                        message -> message.type() == Message.Type.PEER
                                && Candidacies.isAgainst(
                                        stale, from, to, world.shape().replicas(), message)));
        time.passUntil(() -> world.machines().stream().anyMatch(machine -> machine.leads(1)), 60_000);
        world.machines().stream()
                .filter(machine -> machine != stale && machine.leads(1))
                .forEach(Machine::kill);
        assertThat(time.passUntil(() -> stale.leads(1), 60_000)).as("%s", world).isTrue();
        time.passMs(3000);
        world.machines().forEach(Machine::destroy);
        world.wires().censorWith((_, _, packet) -> packet);
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(shop.payable("a")).isEqualTo(1000);
    }

    private void orderAt(Machine machine, String id) {
        world.client().call(machine, "PUT", "/v1/checkouts/" + id, """
    {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1}]}""", _ -> {});
    }

    private Machine leaderOfCheckouts() {
        return world.machines().stream()
                .filter(machine -> machine.leads(1))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void noOrderGoesToAGatewayThatTheStoreLacks() {
        world.addGateway();
        Runnable mend = store.refuseWrites(name -> name.contains("/placement/"));
        world.client().call("PUT", "/v1/gateways/b", CardGateway.resourceOf(1), _ -> {});
        time.passMs(20_000);
        List<Reply> replies = new ArrayList<>();
        world.client().insist("PUT", "/v1/checkouts/at-b", """
    {"shopper": "u", "currency": "USD", "payment_methods": [{"gateway": "b", "token": "tok"}], "legs": [{"seller": "a", "amount": 1}]}""", replies::add);
        time.passMs(5000);
        assertThat(replies).isEmpty();
        mend.run();
        time.passMs(20_000);
        assertThat(replies).singleElement().matches(Reply::isSuccess);
    }

    @Test
    @ExpectedToFail("trailing-archive-loses-more")
    void oneShardWithoutALeaderLeavesTheOthersProtected() {
        trail("trailing");
        int other =
                world.placement().orElseThrow().owner(ShardKinds.LEDGER, "a").id() == 2 ? 3 : 2;
        world.wires()
                .censorWith((_, _, packet) -> Censor.without(
                        packet, message -> message.type() == Message.Type.PEER && message.target() == other));
        time.passMs(5000);
        sell(1);
        time.passMs(10_000);
        world.machines().forEach(Machine::destroy);
        world.wires().censorWith((_, _, packet) -> packet);
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(shop.payable("a")).isEqualTo(2000);
    }

    @Test
    @ExpectedToFail("archive-tail-loss-is-unseen")
    void aStoreThatWentBackDoesNotPassForComplete() {
        Map<String, byte[]> earlier = Map.copyOf(store.objects());
        shop.order("held", Shop.MANUAL, "a");
        LostOrders.loseAllWithTheirUploads(world);
        store.objects().clear();
        store.objects().putAll(earlier);
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(operator.tryToPromote().text("stage")).isNotEqualTo("live");
    }
}
