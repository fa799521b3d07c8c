package pay.tessaly.simulation.finance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.money.journal.Split;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.World;

/** What each gateway has, as payouts and the books see it. */
class GatewayFundsTest {
    private static final List<String> SELLERS =
            IntStream.range(0, 12).mapToObj(number -> "s" + number).toList();

    @ParameterizedTest
    @ValueSource(longs = {1, 1_000_000})
    void aRunDividesOnlyWhatNoGatewayHasAndOverdrawsNone(long paidIn) {
        var shop = new TwoPayers();
        for (String seller : SELLERS) {
            shop.sell(1, seller, 600);
            shop.sell(2, seller, 400);
        }
        shop.addRow(1, "bank-transfers", paidIn);
        shop.startRun("r");
        assertThat(shop.run("r")).isEqualTo("completed 12000");
        assertThat(shop.payoutsAt(1).size() + shop.payoutsAt(2).size()).isEqualTo(paidIn == 1 ? 13 : 12);
        assertThat(List.of(shop.heldAt(1), shop.heldAt(2))).allMatch(held -> held >= 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aPendingRefundKeepsItsMoney(int refunding) {
        var shop = new TwoPayers();
        shop.sell(3 - refunding, "s", 1000);
        String checkout = shop.sell(refunding, "s", 1000);
        shop.keepPending(refunding);
        shop.refund(checkout, "s", 1000);
        assertThat(shop.payOut("s", 1000).text("gateway")).isEqualTo("gateway-" + (3 - refunding));
    }

    @Test
    void soDoesAPayoutThatWasPendingWhenAGatewayWasAdded() {
        var shop = new TwoPayers(FeatureLevel.LATEST, World::addSpareGateway);
        shop.sell(1, "s", 5000);
        shop.keepPending(1);
        shop.payOut("s", 5000);
        shop.gateway(1).setWeather(Weather.INSTANT);
        shop.call("PUT", "/v1/gateways/gateway-2", CardGateway.resourceOf(1));
        shop.sell(2, "s", 1000);
        shop.sell(1, "s", 10);
        assertThat(shop.payOut("s", 1000).text("gateway")).isEqualTo("gateway-2");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 30, 60, 90, 120})
    void payoutsThatStartTogetherOverdrawNoGateway(int runAheadMs) {
        var shop = new TwoPayers();
        for (String seller : SELLERS) {
            shop.sell(2, seller, 400);
            shop.sell(1, seller, 600);
        }
        shop.addRow(1, "bank-transfers", -6200);
        shop.addRow(2, "bank-transfers", 6200);
        if (runAheadMs >= 0) {
            shop.call("PUT", "/v1/payout-runs/r", "{'currency':'USD'}");
            shop.time.passMs(runAheadMs);
        }
        payAllAtOnce(shop);
        assertThat(List.of(shop.heldAt(1), shop.heldAt(2))).containsExactly(0L, 0L);
    }

    @Test
    void thoseThatNoGatewayCoversAreRefusedThoughTheyComeTogether() {
        var shop = new TwoPayers();
        SELLERS.forEach(seller -> shop.sell(1, seller, 1000));
        shop.addRow(1, "bank-transfers", -11_400);
        shop.addRow(2, "bank-transfers", 600);
        payAllAtOnce(shop);
        assertThat(List.of(shop.heldAt(1), shop.heldAt(2))).containsExactly(600L, 600L);
    }

    @Test
    void aRowThatRelease03BookedCountsAtItsOwnGateway() {
        var shop = new TwoPayers(FeatureLevel.V0_3, World::addGateway);
        shop.addRow(2, "bank-transfers", 500);
        shop.restartAll();
        assertThat(shop.heldAt(2)).isEqualTo(500);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_3", "V0_4"})
    void soDoesTheBreakOfAnOutsideRow(FeatureLevel release) {
        var shop = new TwoPayers(release, World::addGateway);
        byte[] payout = """
                {"reference": "other", "destination": "x", "amount": 70, "currency": "USD", "metadata": {"payout": "p"}}""".getBytes(UTF_8);
        shop.gateway(2).repeat(new Request("POST", "/v1/payouts", Headers.NONE, payout), "other");
        shop.addRow(1, "bank-transfers", 500);

        shop.restartAll();

        assertThat(List.of(shop.heldAt(1), shop.heldAt(2))).containsExactly(500L, -70L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40, 80, 120, 160, 200, 240, 280, 320, 400})
    void payoutsThatStraddleAChangeOfTheHomeLeaderOverdrawNone(int afterMs) {
        TwoPayers shop = withOnePayoutsWorthAtTheFirst();
        shop.world.wires().setDistance((_, _) -> 15);
        int home = shop.world
                .placement()
                .orElseThrow()
                .shards(ShardKinds.LEDGER)
                .getFirst()
                .id();
        Machine leader = shop.world.machines().stream()
                .filter(each -> each.leads(home))
                .findFirst()
                .orElseThrow();
        shop.time.afterMs(afterMs, leader::kill);

        payAllAtOnce(shop);

        assertThat(List.of(shop.payoutsAt(1).size(), shop.payoutsAt(2).size())).containsExactly(1, 11);
    }

    private static TwoPayers withOnePayoutsWorthAtTheFirst() {
        var shop = new TwoPayers();
        SELLERS.forEach(seller -> shop.sell(1, seller, 1000));
        shop.addRow(1, "bank-transfers", -11_000);
        shop.addRow(2, "bank-transfers", 11_000);
        return shop;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void norDoesOneWhoseWriteIsHeldUpWhileItsNodeIsCutOff(int first) {
        TwoPayers shop = withOnePayoutsWorthAtTheFirst();
        String seller = borrowers(shop).get(first);
        String rival = borrowers(shop).get(1 - first);
        int shard = shardOf(shop, seller);
        Machine asked = shop.world.machines().stream()
                .filter(each -> !each.leads(shard) && !each.leads(shardOf(shop, rival)))
                .findFirst()
                .orElseThrow();
        Machine other = shop.world.machines().stream()
                .filter(each -> each.leads(shard))
                .findFirst()
                .orElseThrow();
        List<Runnable> heldUp = new ArrayList<>();
        shop.world.wires().censorWith((from, to, packet) -> {
            if (from.equals(asked) && new String(packet, UTF_8).contains("held-up")) {
                heldUp.add(() -> to.receive(from, packet));
            }
            return from.equals(asked) && !heldUp.isEmpty() ? new byte[0] : packet;
        });
        String body = "{\"currency\": \"USD\", \"amount\": 1000}";
        String path = "/v1/sellers/" + seller + "/payouts/held-up";
        shop.world.client().call(asked, "PUT", path, body, _ -> {});
        shop.time.passMs(2000);
        shop.world.client().await(() -> other, "PUT", "/v1/sellers/" + rival + "/payouts/p", body);
        shop.world.wires().censorWith((_, _, packet) -> packet);
        heldUp.forEach(Runnable::run);
        shop.time.passMs(1000);
        shop.call("PUT", path + "?wait=9", body);

        assertThat(heldUp).isNotEmpty();
        assertThat(List.of(shop.heldAt(1), shop.heldAt(2))).containsExactly(0L, 10_000L);
    }

    private static int shardOf(TwoPayers shop, String seller) {
        return shop.world
                .placement()
                .orElseThrow()
                .owner(ShardKinds.LEDGER, seller)
                .id();
    }

    /** A seller of each shard but the one that has the bank transfers. */
    private static List<String> borrowers(TwoPayers shop) {
        Set<Integer> seen = new HashSet<>(Set.of(shardOf(shop, "")));
        return SELLERS.stream().filter(each -> seen.add(shardOf(shop, each))).toList();
    }

    private static void payAllAtOnce(TwoPayers shop) {
        SELLERS.forEach(seller -> shop.world
                .client()
                .insist(
                        "PUT",
                        "/v1/sellers/" + seller + "/payouts/p",
                        "{\"currency\": \"USD\", \"amount\": 1000}",
                        _ -> {}));
        shop.time.passMs(20_000);
    }

    @Test
    void aRunBetweenDistantNodesLeavesNoPlaceInTheQueue() {
        var shop = new TwoPayers();
        SELLERS.forEach(seller -> shop.sell(1, seller, 1000));
        shop.world.wires().setDistance((_, _) -> 15);
        shop.startRun("r");
        assertThat(shop.run("r")).isEqualTo("completed 12000");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void norDoesANodeThatFreezes(int node) {
        var shop = new TwoPayers();
        SELLERS.forEach(seller -> shop.sell(1, seller, 1000));
        shop.world.wires().setDistance((_, _) -> 15);
        Machine frozen = shop.world.machines().get(node);
        String amount = "{\"currency\": \"USD\", \"amount\": %d}";
        shop.world.client().call(frozen, "PUT", "/v1/sellers/s0/payouts/p", amount.formatted(12_000), _ -> {});
        shop.time.passMs(25);
        frozen.freeze();
        long frozenMs = shop.time.nowMs();
        shop.time.passMs(2000);
        assertThat(shop.world
                        .client()
                        .await(
                                () -> shop.world.machines().get((node + 1) % 3),
                                "PUT",
                                "/v1/sellers/s1/payouts/p",
                                amount.formatted(1))
                        .isSuccess())
                .isTrue();
        assertThat(shop.time.nowMs() - frozenMs).isLessThan(4000);
    }

    @Test
    void anUpgradeFreesASellerOfAWonDisputeOnAFailedSale() {
        var shop = new TwoPayers(FeatureLevel.V0_3, _ -> {});
        shop.call(
                "PUT",
                "/v1/checkouts/c?wait=9",
                "{'shopper':'u','currency':'USD','payment_method':'tok','legs':[{'seller':'s','amount':1000,'fee':70,'tax':30}]}");
        shop.tell("chargebacks", OperationType.CAPTURE);
        shop.gateway(1).callBack("""
                {"operation": {"id": "%s", "type": "capture", "status": "declined", "reference": "%s:c:c:s:1",
                 "amount": 1000, "currency": "USD"}}""".formatted(
                        shop.gateway(1).operations().get(1).id(),
                        shop.world.placement().orElseThrow().clusterName()));
        shop.time.passMs(5000);
        shop.tell("chargeback-reversals", OperationType.CHARGEBACK);
        String payable = "/v1/accounts/seller:s:payable?currency=USD";
        assertThat(shop.world.client().get(payable).path("balance").asLong()).isEqualTo(-100);

        shop.restartAll();
        assertThat(shop.world.client().get(payable).path("balance").asLong()).isZero();
        assertThat(shop.world.client().get("/v1/reconciliation").path("objections"))
                .isEmpty();
    }

    @Test
    void aRunListsWhatIsAboveTheLargestPayout() {
        var shop = new TwoPayers();
        shop.sell(1, "s", Split.MAX_AMOUNT);
        shop.sell(1, "s", 7);
        shop.startRun("r");
        assertThat(shop.run("r")).isEqualTo("completed " + Split.MAX_AMOUNT + ", too_large 7");
    }

    @Test
    void aShardThatIsSilentDoesNotCountAsEmpty() {
        var shop = new TwoPayers();
        SELLERS.forEach(seller -> shop.sell(1, seller, 1000));
        shop.addRow(1, "bank-transfers", -12_000);
        shop.addRow(2, "bank-transfers", 12_000);
        for (Machine frozen : shop.world.machines()) {
            Runnable thaw = frozen.freeze();
            Runnable letWrite = shop.world.machines().stream()
                    .filter(each -> !each.equals(frozen))
                    .findFirst()
                    .orElseThrow()
                    .stallDisk();
            SELLERS.forEach(seller -> shop.world
                    .client()
                    .insist(
                            "PUT",
                            "/v1/sellers/" + seller + "/payouts/" + frozen.name(),
                            "{\"currency\": \"USD\", \"amount\": 1}",
                            _ -> {}));
            shop.time.passMs(1500);
            letWrite.run();
            shop.time.passMs(3000);
            thaw.run();
            shop.time.passMs(30_000);
        }
        assertThat(shop.payoutsAt(1)).isEmpty();
        assertThat(shop.payoutsAt(2)).hasSize(36);
    }

    @Test
    void feesAndTransfersFromBeforeTheUpgradeCountAtTheirOwnGateways() {
        var shop = new TwoPayers(FeatureLevel.V0_4, World::addGateway);
        shop.addRow(1, "bank-transfers", 500);
        shop.addRow(2, "bank-transfers", 10_000);
        shop.addRow(2, "bank-transfers", -3000);
        shop.addRow(2, "fees", 25);
        for (int restarts = 0; restarts < 2; restarts++) {
            shop.restartAll();
            assertThat(List.of(shop.heldAt(1), shop.heldAt(2))).containsExactly(500L, 6975L);
        }
        assertThat(shop.world.client().get("/v1/late-facts").findValuesAsString("gateway"))
                .containsExactlyInAnyOrder("gateway-1", "gateway-2", "gateway-2", "gateway-2");
    }
}
