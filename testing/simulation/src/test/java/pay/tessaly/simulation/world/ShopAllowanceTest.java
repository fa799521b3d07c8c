package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;

/** What a shop's key with a daily amount can make the platform pay. */
class ShopAllowanceTest {
    private static final String NEW_KEY =
            "POST /v1/keys {'name':'shop','scope':'checkout','daily_amount':{'USD':1000}}";
    private static final String REFUSED = "exceeds_daily_amount";

    private final ApiWorld api = new ApiWorld();
    private final String shop = api.takes(NEW_KEY).text("key");

    private static String funded(String id, long amount, long funding) {
        return "PUT /v1/checkouts/%s?wait=9 {'shopper':'u','currency':'USD','payment_method':'tok','legs':[{'seller':'s','amount':%d,'funding':[{'source':'coupon','amount':%d}]}]}"
                .formatted(id, amount, funding);
    }

    private static String goodwill(String id, long amount) {
        return "PUT /v1/checkouts/c/refunds/%s?wait=9 {'seller':'s','amount':%d,'platform_share':%d}"
                .formatted(id, amount, amount);
    }

    @Test
    void inventedMoneyIsRefusedAndLeavesNothing() {
        for (String order : List.of(
                funded("c", 999_999_999_999L, 999_999_999_999L),
                funded("c", 5000, 1001),
                funded("c", 5000, 1).replace("USD", "EUR"))) {
            Reply reply = api.call(shop, order);
            assertThat(reply.status()).isEqualTo(403);
            assertThat(reply.text("code")).isEqualTo(REFUSED);
        }

        assertThat(api.call("GET /v1/checkouts/c").status()).isEqualTo(404);
        assertThat(api.takes("GET /v1/approvals").body().path("approvals")).isEmpty();
        assertThat(api.world.gateway().operations()).isEmpty();
        assertThat(api.call(shop, funded("c", 5000, 1000)).text("status")).isEqualTo("completed");
    }

    @Test
    void fundingAndGoodwillShareTheDayAndCardsCostNothing() {
        assertThat(api.call(shop, funded("c", 50_000, 600)).text("status")).isEqualTo("completed");
        assertThat(api.call(shop, goodwill("r", 401)).text("code")).isEqualTo(REFUSED);
        assertThat(api.call(shop, goodwill("q", 300).replace("'amount':300", "'amount':310,'fee':10"))
                        .text("code"))
                .isEqualTo("exceeds_fee");
        assertThat(api.call(shop, goodwill("r", 400)).text("status")).isEqualTo("succeeded");

        assertThat(api.call(shop, funded("d", 50_000, 1)).text("code")).isEqualTo(REFUSED);
        assertThat(List.of(
                        funded("c", 50_000, 600),
                        goodwill("r", 400),
                        ApiWorld.order("e", 90_000, "'payment_method':'tok'"),
                        "PUT /v1/checkouts/c/refunds/plain {'seller':'s','amount':9000}"))
                .allMatch(call -> api.call(shop, call).isSuccess());
    }

    @Test
    void racingOrdersShareOneAllowance() {
        List<List<Reply>> racing = IntStream.range(0, 12)
                .mapToObj(each -> api.send(shop, api.world.machine("n" + each % 3), funded("c" + each / 2, 300, 300)))
                .toList();

        assertThat(racing).map(api::await).filteredOn(Reply::isSuccess).hasSize(6);
    }

    @Test
    void noSuchKeyIsMadeWhileANodeCouldIgnoreItsLimit() {
        assertThat(new ApiWorld(3, FeatureLevel.V0_7).call(NEW_KEY).status()).isEqualTo(503);
    }
}
