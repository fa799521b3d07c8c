package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.LedgerCommand;

/** What a request's rules mean for requests that an earlier release took, or can't take. */
class RepeatedRequestTest {
    private static final String ORDER = """
            {"shopper": "u", "currency": "%s", "payment_method": "%s", "legs": [{"seller": "s", "amount": 900}]}""";

    private final Timeline time = new Timeline(1, null);

    private World foundedAt(FeatureLevel level) {
        World world = new World(time, Shape.small(time).withNodes(3, 0), level);
        world.found();
        return world;
    }

    @ParameterizedTest
    @CsvSource({"HRK, tok", "USD, card:4242424242424242"})
    void anOrderThatWasSavedUnderOlderRulesCanBeRepeated(String currency, String token) {
        World world = foundedAt(FeatureLevel.LATEST);
        Order order = new Order("u", currency, token, 900, false, List.of(new Order.Leg("s", Split.whole(900))));
        Reactor reactor = world.anyMachine().node().reactors().getFirst();
        int shard = reactor.view().placement().owner(ShardKinds.CHECKOUT, "old").id();
        reactor.loop().execute(() -> reactor.router().write(shard, new CheckoutCommand.Submit("old", order), _ -> {}));
        time.passMs(3000);

        String body = ORDER.formatted(currency, token);
        assertThat(world.client().await("PUT", "/v1/checkouts/old", body).text("status"))
                .isEqualTo("completed");
        assertThat(world.client()
                        .await("PUT", "/v1/checkouts/old", body.replace("900", "901"))
                        .status())
                .isEqualTo(422);
        assertThat(world.client().await("PUT", "/v1/checkouts/new", body).status())
                .isEqualTo(422);
    }

    @Test
    void soCanOneWhoseIdAndShopperAreCardNumbers() {
        World world = foundedAt(FeatureLevel.LATEST);
        String card = "4111111111111111";
        Order order = new Order(card, "USD", "tok", 900, false, List.of(new Order.Leg("s", Split.whole(900))));
        Reactor reactor = world.anyMachine().node().reactors().getFirst();
        int shard = reactor.view().placement().owner(ShardKinds.CHECKOUT, card).id();
        reactor.loop().execute(() -> reactor.router().write(shard, new CheckoutCommand.Submit(card, order), _ -> {}));
        time.passMs(3000);

        String body = ORDER.formatted("USD", "tok").replace("\"u\"", '"' + card + '"');
        assertThat(world.client().await("PUT", "/v1/checkouts/" + card, body).text("status"))
                .isEqualTo("completed");
        assertThat(world.client()
                        .await("PUT", "/v1/checkouts/" + card + "/full-refunds/r?wait=9", "{}")
                        .text("status"))
                .isEqualTo("succeeded");
    }

    @Test
    void soCanAHold() {
        World world = foundedAt(FeatureLevel.LATEST);
        var place = new FinanceCommand.PlaceHold("s", "old", "4242424242424242", "admin");
        Reactor reactor = world.anyMachine().node().reactors().getFirst();
        int shard = reactor.view().placement().owner(ShardKinds.LEDGER, "s").id();
        reactor.loop().execute(() -> reactor.router().write(shard, new LedgerCommand.OfFinance(place), _ -> {}));
        time.passMs(3000);

        String body = "{\"reason\": \"4242424242424242\"}";
        assertThat(world.client()
                        .await("PUT", "/v1/sellers/s/payout-holds/old", body)
                        .status())
                .isEqualTo(200);
        assertThat(world.client()
                        .await("PUT", "/v1/sellers/s/payout-holds/new", body)
                        .status())
                .isEqualTo(422);
    }

    @Test
    void whatTheLastReleaseTookIsTakenUntilTheUpgradeEndsAndItsSellerForGood() {
        ApiWorld api = new ApiWorld(3, FeatureLevel.V0_5);
        String order = ApiWorld.order("ID", 9, "'payment_method':'t'").replace("'s'", "'4111111111111111'");
        api.takes(order.replace("ID", "old"));
        api.takes("PUT /v1/payout-holds/4111111111111111 {'reason':'4242,4242,4242,4242'}");
        assertThat(api.call(order.replace("ID", "4111111111111111")).status()).isEqualTo(422);
        api.upgrade();

        api.takes(order.replace("ID", "new"));
        api.takes("PUT /v1/payout-holds/4111111111111111 {'reason':'4242,4242,4242,4242'}");
        assertThat(api.call("PUT /v1/payout-holds/h {'reason':'4242,4242,4242,4242'}")
                        .status())
                .isEqualTo(422);
    }

    @Test
    void taxIsAdjustedDuringAnUpgradeAsItWasBefore() {
        ApiWorld api = new ApiWorld(3, FeatureLevel.V0_4);
        api.takes(ApiWorld.order("c", 900, "'payment_method':'t'").replace("}]", ",'tax':90}]"));

        assertThat(api.call(
                                "PUT /v1/sellers/s/adjustments/a {'currency':'USD','amount':1,'debit':'platform:tax','credit':'seller:s:payable','reason':'r'}")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aCurrencyThatTheJdkLacksIsSold() {
        Reply sold = foundedAt(FeatureLevel.LATEST)
                .client()
                .await("PUT", "/v1/checkouts/c?wait=9", ORDER.formatted("UYW", "tok"));

        assertThat(sold.text("status")).isEqualTo("completed");
    }

    @Test
    void aCommandThatAnOldLeaderCannotReadIsRefusedWithoutAskingIt() {
        World world = foundedAt(FeatureLevel.V0_2);
        world.machine("n1").kill();
        world.machine("n2").kill();
        List<Reply> replies = new ArrayList<>();

        world.client().call(world.machine("n0"), "POST", "/v1/checkouts/c/resume", "", replies::add);
        time.passMs(100);

        assertThat(replies)
                .singleElement()
                .satisfies(reply -> assertThat(reply.text("detail")).contains("release 0.3"));
    }
}
