package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.simulation.world.ApiWorld.order;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.backoffice.audit.SettingActs;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.Schedule;
import pay.tessaly.money.finance.Terms;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.simulation.split.Censor;

/** A refusal promises no more than its node knows. */
class TrueRefusalsTest {
    private static final String RETIRE = "PUT /v1/gateways/gateway-1 {'state':'retired','rate':777}";

    private final ApiWorld api = new ApiWorld();
    private final Machine healthy;
    private final Machine other;

    TrueRefusalsTest() {
        api.time.passUntil(api.world::areLeadersInPlace, 30_000);
        healthy = api.leaderOf(Shard.DIRECTORY_ID);
        other = api.world.machine(healthy.name().equals("n0") ? "n1" : "n0");
    }

    private GatewayEntry gatewayAt(Machine machine) {
        return GatewayRoster.of(machine.node().view().newest()).all().getFirst();
    }

    @Test
    void taxThatComesAndGoesDuringARemittanceDoesNotFailIt() {
        Placement placement = api.world.placement().orElseThrow();
        List<Shard> ledgers = placement.shards(ShardKinds.LEDGER);
        String seller = Stream.of("a", "b", "c", "d", "e")
                .filter(each -> placement.owner(ShardKinds.LEDGER, each).equals(ledgers.getFirst()))
                .findFirst()
                .orElseThrow();
        String sale = order("%s", 900, "'payment_method':'t'").replace("'s'", "'" + seller + "','tax':100");
        api.takes(sale.formatted("kept"));
        int slow = ledgers.getLast().id();
        api.world
                .wires()
                .censorWith((_, _, packet) -> Censor.without(
                        packet, message -> message.type() == Message.Type.READ && message.target() == slow));

        List<Reply> remittance = api.send(
                Client.ADMIN_KEY,
                other.leads(slow) ? healthy : other,
                "PUT /v1/tax-remittances/t {'currency':'USD','amount':100}");
        api.time.passMs(50);
        api.takes(sale.formatted("returned"));
        api.takes("PUT /v1/checkouts/returned/full-refunds/r?wait=2 {}");
        assertThat(remittance).isEmpty();
        api.world.wires().censorWith((_, _, packet) -> packet);

        assertThat(api.await(remittance).text("status")).isEqualTo("posted");
    }

    @Test
    void anOrderIsNotToldToRetryAtARetiredGateway() {
        api.takes("PUT /v1/gateways/b " + CardGateway.resourceOf(1));
        String saved = order("saved", 9, "'payment_method':'t'");
        api.takes(saved);
        api.takes("PUT /v1/gateways/gateway-1 {'state':'retired'}");

        for (String card : List.of("'payment_method':'t'", "'payment_methods':[{'gateway':'gateway-1','token':'t'}]")) {
            assertThat(api.call(order("c", 9, card)).text("code")).isEqualTo("gateway_retired");
        }
        api.takes(saved);
    }

    @Test
    void aNullPaymentMethodIsNone() {
        String order = order("c", 9, "'payment_method':null,'payment_methods':null");
        assertThat(api.call(order).text("detail")).startsWith("payment_method is missing");
        api.takes(order.replace("}]", ",'funding':[{'source':'gifts','amount':9}]}]"));
    }

    @Test
    void aCutOffNodeDeniesNothingThatWasAddedSince() {
        Runnable reconnect = api.cutOff(other);
        String key = api.takes(healthy, "POST /v1/keys {'name':'k','scope':'checkout'}")
                .text("key");
        assertThat(api.call(key, other, "GET /v1/checkouts/c").status()).isEqualTo(503);
        api.takes(healthy, "PUT /v1/gateways/b " + CardGateway.resourceOf(1));
        api.takes(healthy, "PUT /v1/webhooks/w {'url':'http://shop/a'}");

        for (String call : List.of(
                order("c", 9, "'payment_methods':[{'gateway':'b','token':'t'}]"),
                "PUT /v1/sellers/s/payouts/p {'currency':'USD','amount':1,'gateway':'b'}",
                "PUT /v1/payout-runs/r {'currency':'USD','gateway':'b'}",
                "GET /v1/gateways/b",
                "PUT /v1/gateways/b {'state':'draining'}",
                "POST /v1/keys/k/reinstate",
                "POST /v1/webhooks/w/reinstate")) {
            assertThat(api.call(other, call).status()).as(call).isEqualTo(503);
        }
        reconnect.run();
        assertThat(api.time.passUntil(() -> !other.node().view().contacts().isCutOff(), 1000))
                .isTrue();
        assertThat(api.call(other, "GET /v1/gateways/b").status()).isEqualTo(200);
        assertThat(api.call(other, "GET /v1/gateways/c").status()).isEqualTo(404);
        assertThat(api.call("tpk_" + "0".repeat(64), other, "GET /v1/checkouts/c")
                        .status())
                .isEqualTo(401);
    }

    @Test
    void aRefusalByOldSettingsWaitsOutAShortCut() {
        Runnable reconnect = api.cutOff(other);
        api.send(Client.ADMIN_KEY, healthy, "PUT /v1/gateways/b " + CardGateway.resourceOf(1));
        assertThat(api.time.passUntil(() -> gatewaysAt(healthy) == 2, 250)).isTrue();

        List<Reply> waiting = api.send(Client.ADMIN_KEY, other, "GET /v1/gateways/b");
        api.time.passMs(100);
        assertThat(gatewaysAt(other)).isOne();
        reconnect.run();

        assertThat(api.await(waiting).status()).isEqualTo(200);
    }

    private static int gatewaysAt(Machine machine) {
        return GatewayRoster.of(machine.node().view().newest()).all().size();
    }

    @Test
    void aChangeThatLooksDoneByOldSettingsIsAudited() {
        String set = "PUT /v1/cluster/checkout-shards {'count':2}";

        api.world.wires().setDistance((_, to) -> to.equals(other) ? 50 : 0);
        long version = healthy.node().view().newest().version();
        var _ = api.send(Client.ADMIN_KEY, healthy, "DELETE /v1/cluster/checkout-shards");
        api.time.passMs(25);
        assertThat(healthy.node().view().newest().version()).isGreaterThan(version);
        List<Reply> answer = api.send(Client.ADMIN_KEY, other, set);

        assertThat(api.await(answer).status()).isEqualTo(200);
        api.time.passMs(5000);
        assertThat(api.takes("GET /v1/audit").body().path("events")).hasSize(2);
    }

    @Test
    void aRetirementThatIsCutOffAfterItsCommitIsUnknown() {
        List<Reply> answer = api.send(Client.ADMIN_KEY, other, RETIRE);
        api.world.wires().setDistance((_, _) -> 20);
        assertThat(api.time.passUntil(() -> gatewayAt(other).isRetired(), 5000)).isTrue();
        // The nodes still answer pings, so the change spreads, and then no shard can be asked.
        api.world.machines().forEach(machine -> machine.delayLogWrites(60_000));

        assertThat(api.await(answer).status()).isEqualTo(504);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRetirementThatMeetsNewWorkChangesNothing(boolean isDrainedMeanwhile) {
        api.world.wires().setDistance((from, to) -> from.equals(other) || to.equals(other) ? 40 : 0);
        List<Reply> answer = api.send(Client.ADMIN_KEY, other, RETIRE);
        assertThat(api.time.passUntil(() -> gatewayAt(healthy).isRetired(), 5000))
                .isTrue();
        // As from a node that has yet to hear of the retirement.
        var plan = new Schedule.Plan(new Terms("USD", 0, gatewayAt(healthy).number()), 86_400_000, 0);
        Reactor reactor = healthy.node().reactors().getFirst();
        reactor.loop()
                .execute(() -> reactor.router()
                        .write(
                                SettingActs.homeShard(reactor.view().placement()),
                                new LedgerCommand.OfFinance(new FinanceCommand.AddSchedule("daily", plan)),
                                _ -> {}));
        if (isDrainedMeanwhile) {
            api.takes(healthy, "PUT /v1/gateways/gateway-1 {'state':'draining'}");
        }

        assertThat(api.await(answer).text("code")).isEqualTo("gateway_in_use");
        assertThat(gatewayAt(other).state())
                .isEqualTo(isDrainedMeanwhile ? GatewayEntry.State.DRAINING : GatewayEntry.State.ACTIVE);
        assertThat(gatewayAt(other).rates().all()).isNotEqualTo(777);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fee", "tax"})
    void aPartThatCanComeFreeAgainIsNoInvalidField(String part) {
        api.takes(order("c", 1000, "'payment_method':'t'").replace("}]", ",'" + part + "':100}]"));
        String refund = "PUT /v1/checkouts/c/refunds/%s {'seller':'s','amount':200,'%s':100}";
        api.takes(refund.formatted("first", part));

        assertThat(api.call(refund.formatted("second", part)).text("code")).isEqualTo("exceeds_" + part);
    }
}
