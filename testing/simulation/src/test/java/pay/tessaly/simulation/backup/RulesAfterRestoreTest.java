package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;

/** Which rules a restored cluster holds a request to. */
class RulesAfterRestoreTest {
    private static final String ORDER = """
            {"shopper": "4000123456789017", "currency": "USD", "payment_method": "tok",
             "legs": [{"seller": "a", "amount": 1000}]}""";

    @Test
    void anOrderThatAnEarlierReleaseTookIsBookedAgain() {
        Shop shop = loseASale(FeatureLevel.V0_4);

        assertThat(shop.call("PUT", "/v1/checkouts/c", ORDER).isSuccess()).isTrue();
        shop.steps.resume("{}");

        assertThat(shop.payable("a")).isEqualTo(1000);
        assertThat(shop.call("PUT", "/v1/checkouts/new", ORDER).status()).isEqualTo(422);
    }

    @Test
    void alsoIfOnlyThePromotionFindsThatItsArchiveLacksIt() {
        Shop shop = new Shop(FeatureLevel.V0_5);
        Enabling.atOnce(shop.world);
        shop.world.time().passMs(5000);
        var earlier = new TreeMap<>(shop.world.store().objects());
        shop.sell("c", "a");
        shop.world.machines().forEach(Machine::destroy);
        shop.world.time().passMs(5000);
        shop.world.store().objects().clear();
        shop.world.store().objects().putAll(earlier);
        var operator = new ArchiveOperator(shop.world);
        List<Machine> restored = operator.start(operator.takeOver(() -> {}), 3);
        restored.forEach(Machine::kill);
        restored.forEach(Machine::upgrade);
        restored.forEach(Machine::start);

        assertThat(operator.tryToPromote().text("stage")).isEqualTo("replaying");
        assertThat(shop.call("PUT", "/v1/checkouts/c", ORDER).isSuccess()).isTrue();
    }

    @Test
    void butNotOneThatThisReleaseWouldHaveRefused() {
        assertThat(loseASale(FeatureLevel.LATEST)
                        .call("PUT", "/v1/checkouts/c", ORDER)
                        .status())
                .isEqualTo(422);
    }

    /** The gateway isn't told the shopper, so its record is that of {@link #ORDER} too. */
    private static Shop loseASale(FeatureLevel build) {
        Shop shop = new Shop(build);
        shop.backUp();
        shop.sell("c", "a");
        shop.world.machines().forEach(Machine::kill);
        shop.world.machines().forEach(Machine::upgrade);
        shop.restoreAndPromote();
        return shop;
    }

    @Test
    void aPauseThatOverlapsThePromotionStays() {
        Shop shop = new Shop();
        shop.backUp();
        shop.restore();
        shop.world.time().passMs(5000);
        shop.world.machines().forEach(machine -> machine.delayLogWrites(100));
        List<Reply> replies = new ArrayList<>();

        shop.world.client().call("POST", "/v1/intake/checkouts/pause", "", replies::add);
        shop.world.time().passMs(20);
        shop.steps.promote();
        shop.world.time().passMs(10_000);

        assertThat(replies).map(Reply::status).containsExactly(200);
        assertThat(shop.call("GET", "/v1/intake", "").text("checkouts")).isEqualTo("paused");
    }

    @Test
    void noRefundGoesToARetiredGatewayBeforeTheFinish() {
        Shop shop = Shop.withTwoGateways();
        String gateway = shop.order("c", "", "a").text("gateway");
        shop.world.time().passMs(30_000);
        assertThat(shop.call("PUT", "/v1/gateways/" + gateway, "{\"state\": \"retired\"}")
                        .status())
                .isEqualTo(200);
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resume("{}");

        assertThat(shop.refund("c", "a", 100).text("code")).isEqualTo("gateway_retired");
    }
}
