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
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.upload.StoreCalls;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.objects.ArchiveKey;
import pay.tessaly.cluster.objects.EncryptedStore;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.restore.BlockingStore;
import pay.tessaly.cluster.restore.Succession;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.store.LostOrders;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;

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

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, true"})
    void soIsThatOfTheVeryLastThatWasConfirmed(boolean isSetting, boolean losesHeads) {
        loseTheVeryLast(isSetting, losesHeads);

        assertThatThrownBy(() -> operator.takeOver(() -> {})).hasMessageContaining("is missing from the archive");
    }

    @Test
    void unlessItsHeadHasACopy() {
        loseTheVeryLast(false, false);

        assertRestoresAll();
        assertThat(once("GET", "/v1/sellers/a/payout-holds/h").status()).isEqualTo(200);
    }

    @Test
    void aCheckoutWaitsForThreeWritesAndLeavesUnderFourObjects() {
        store.delay(100, 100);
        time.passMs(10_000);
        int before = objectsIn("/log/").size();
        long startMs = time.nowMs();

        sell(10);

        assertThat((time.nowMs() - startMs) / 10).isLessThan(400);
        assertThat(objectsIn("/log/").size() - before).isLessThan(40);
    }

    private void loseTheVeryLast(boolean isSetting, boolean losesHeads) {
        time.passMs(10_000);
        List<String> before = objectsIn("/");
        List<Reply> replies = new ArrayList<>();
        Consumer<Reply> loseAll = reply -> {
            replies.add(reply);
            world.machines().forEach(Machine::destroy);
        };
        if (isSetting) {
            world.client().call("POST", "/v1/intake/payouts/pause", "", loseAll);
        } else {
            world.client().call("PUT", "/v1/sellers/a/payout-holds/h", "{\"reason\": \"a check\"}", loseAll);
        }
        time.passMs(15_000);
        assertThat(replies).singleElement().matches(Reply::isSuccess);
        store.objects().keySet().removeIf(name -> !before.contains(name) || (losesHeads && name.contains("/head/")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTakeOverThatExpectsALossNeedsNoHead(boolean trails) {
        if (trails) {
            trail("trailing");
        } else {
            operator.acceptLoss();
        }
        world.machines().forEach(Machine::destroy);
        time.passMs(1000);
        objectsIn("/head/").forEach(head -> store.objects().put(head, new byte[100]));

        operator.start(operator.takeOver(() -> {}), 3);

        assertThat(shop.payable("a")).isEqualTo(1000);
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soIsHistoryFromBeforeTwoTakeOvers(boolean isLost) {
        sell(150);
        time.passMs(2000);
        String oldest = objectsIn("/history/1/").getFirst();
        assertRestoresAll();
        assertRestoresAll();
        store.objects().compute(oldest, (_, _) -> isLost ? null : new byte[100]);
        time.passMs(6 * MINUTE_MS);

        assertThat(new ArchiveOperator(world).drill().copy().source().isComplete())
                .isTrue();
    }

    @Test
    void andHistoryThatGivesReadErrors() {
        sell(150);
        time.passMs(2000);
        store.failReadsUntilWritten(objectsIn("/history/1/").getFirst());
        time.passMs(6 * MINUTE_MS);

        assertRestoresAll();
    }

    @Test
    void uploadsThatKeepFailingAreReportedThoughTheLogGoesOn() {
        Runnable mend = store.refuseWrites(name -> name.contains("/history/"));
        sell(150);
        time.passMs(10_000);
        assertThat(status().required("problems").toString()).contains("the store is full");

        mend.run();
        time.passMs(5000);
        assertThat(status().required("problems")).isEmpty();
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
    void aShardSplitsWhileATrailingStoreIsDown() {
        trail("trailing");
        store.cutOff(_ -> true);
        shop.call("PUT", "/v1/cluster/checkout-shards", "{\"count\": 2}");
        time.passMs(MINUTE_MS);

        assertThat(world.placement().orElseThrow().splits().all())
                .extracting(Split::stage)
                .containsExactly(Split.Stage.OWNING);
        sell(10);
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

        world.wires().censorWith(onlyCheckoutsReach(stale));
        time.passMs(30_000);
        Machine leader = leaderOfCheckouts();
        assertThat(leader).isNotSameAs(stale);
        world.client().call(leader, "PUT", Enabling.PATH, Enabling.waiting(false), _ -> {});
        time.passMs(15_000);
        orderAt(leader, "unarchived");
        time.passMs(5000);
        assertThat(shop.made(OperationType.CAPTURE)).hasSize(2);
        makeItLeadAgain(stale);
        time.passMs(3000);
        world.machines().forEach(Machine::destroy);
        world.wires().censorWith((_, _, packet) -> packet);
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(shop.payable("a")).isEqualTo(1000);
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
    void oneShardWithoutALeaderLeavesTheOthersProtected() {
        // A second shard whose leader is handed back meanwhile would rightly be held back too.
        assertThat(time.passUntil(
                        () -> world.placement().orElseThrow().shards().stream()
                                .allMatch(shard -> world.machine(shard.node(shard.preferred()))
                                        .leads(shard.id())),
                        60_000))
                .isTrue();
        trail("trailing");
        int other =
                world.placement().orElseThrow().owner(ShardKinds.LEDGER, "a").id() == 2 ? 3 : 2;
        loseAllWhileLeaderless(other, () -> sell(1));
        assertThat(shop.payable("a")).isEqualTo(2000);
    }

    @Test
    void aShardThatAnotherHoldsBackTakesNoPayment() {
        trail("trailing");

        loseAllWhileLeaderless(
                1,
                () -> assertThat(once("PUT", "/v1/sellers/a/payouts/p", "{\"currency\": \"USD\", \"amount\": 5}")
                                .text("detail"))
                        .contains("trailing archive"));

        assertThat(shop.made(OperationType.PAYOUT)).isEmpty();
        assertThat(shop.payable("a")).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aTrailingArchiveLosesAtMostFiveSecondsOfSales(int leaderless) {
        trail("trailing");
        leaveLeaderless(leaderless);
        time.passMs(2000);
        Machine leader = leaderOfCheckouts();
        leader.kill();
        leader.start();
        Map<String, Reply> replies = new TreeMap<>();
        for (int each = 0; each < 100; each++) {
            String path = "/v1/checkouts/s" + each;
            world.client().call("PUT", path, ORDER, reply -> replies.put(path, reply));
            time.passMs(200);
        }

        loseAllAndStandBy();

        replies.values().removeIf(reply -> !reply.isSuccess());
        assertThat(List.copyOf(replies.keySet()))
                .filteredOn(path -> shop.call("GET", path, "").status() == 404)
                .hasSizeLessThanOrEqualTo(25);
    }

    @Test
    void butItsSalesGoOnWhileTheStoreIsDownAndAfterwards() {
        trail("trailing");
        time.afterMs(20_000, store.cutOff(_ -> true));

        for (int each = 0; each < 150; each++) {
            assertThat(once("PUT", "/v1/checkouts/s" + each, ORDER)).matches(Reply::isSuccess);
            time.passMs(200);
        }
    }

    @Test
    void andWhileItIsSlow() {
        trail("trailing");
        store.delay(1400, 1400);

        for (int each = 0; each < 150; each++) {
            assertThat(once("PUT", "/v1/checkouts/s" + each, ORDER)).matches(Reply::isSuccess);
            time.passMs(200);
        }
    }

    @Test
    @ExpectedToFail(value = "trailing-archive-loses-more", withExceptions = AssertionError.class)
    void aSlowStoreLosesAtMostFiveSecondsOfSalesToo() {
        trail("trailing");
        store.delay(4000, 4000);
        List<String> sold = new ArrayList<>();
        for (int each = 0; each < 150; each++) {
            String path = "/v1/checkouts/s" + each;
            if (once("PUT", path, ORDER).isSuccess()) {
                sold.add(path);
            }
            time.passMs(200);
        }
        store.delay(1, 1);
        loseAllAndStandBy();

        assertThat(sold)
                .filteredOn(path -> shop.call("GET", path, "").status() == 404)
                .hasSizeLessThanOrEqualTo(25);
    }

    @Test
    void aHeadThatIsDamagedAfterItsProcessHasEndedIsMended() {
        List<String> heads = List.copyOf(objectsIn("/head/"));
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(20_000);
        heads.forEach(head -> store.objects().put(head, new byte[100]));
        time.passMs(600_000);
        loseAllAndStandBy();

        assertThat(shop.payable("a")).isEqualTo(1000);
    }

    private void loseAllWhileLeaderless(int shard, Runnable work) {
        leaveLeaderless(shard);
        time.passMs(5000);
        work.run();
        time.passMs(10_000);
        loseAllAndStandBy();
    }

    @Test
    void aStoreThatGoesBackUnderAnIdleClusterIsMadeWholeAgain() {
        Map<String, byte[]> earlier = Map.copyOf(store.objects());
        sell(20);
        shop.call("POST", "/v1/intake/payouts/pause", "");
        time.passMs(5000);
        store.replaceByCopyOf(earlier);
        time.passMs(8000);

        assertRestoresAll();
        assertThat(world.client().get("/v1/intake").path("payouts").asString()).isEqualTo("paused");
    }

    @Test
    void aStoreThatWentBackDoesNotPassForComplete() {
        Map<String, byte[]> earlier = Map.copyOf(store.objects());
        shop.order("held", Shop.MANUAL, "a");
        LostOrders.loseAllWithTheirUploads(world);
        store.objects().clear();
        store.objects().putAll(earlier);
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(operator.tryToPromote().text("code")).isEqualTo("end_unconfirmed");
    }
}
