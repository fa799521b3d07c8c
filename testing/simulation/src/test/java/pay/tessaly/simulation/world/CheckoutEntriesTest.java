package pay.tessaly.simulation.world;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;

class CheckoutEntriesTest {
    private static final int ORDERS = 20;
    private static final int SELLERS = 6;

    private static ApiWorld farApart(FeatureLevel build) {
        ApiWorld api = new ApiWorld(3, build);
        api.world.wires().setDistance((from, to) -> from.equals(to) ? 0 : 30);
        return api;
    }

    /** The ledger's acknowledgement takes a trip and a commit, and meanwhile the checkout doesn't know that its sale is posted. */
    @ParameterizedTest
    @CsvSource({"automatic, V0_7", "manual, V0_7", "automatic, V0_6", "manual, V0_6"})
    void theyHaveTheSaleAndTheDeferralThatABalanceHasShown(String capture, FeatureLevel build) {
        ApiWorld api = farApart(build);
        for (int number = 0; number < ORDERS; number++) {
            String id = "c" + number;
            Machine asked = api.world.machines().get(number % 3);
            api.takes(order(id, capture));
            if (capture.equals("manual")) {
                api.send(Client.ADMIN_KEY, asked, "POST /v1/checkouts/%s/legs/%<s-0/capture {'id':'p'}".formatted(id));
            }
            String balance = "GET /v1/accounts/seller:%s-0:pending?currency=USD".formatted(id);
            while (api.takes(asked, balance).number("balance") == 0) {
                api.time.passMs(1);
            }

            Reply listed = api.call(asked, "GET /v1/checkouts/" + id + "/entries");

            if (build.atLeast(FeatureLevel.V0_7) || listed.status() != 503) {
                assertThat(listed.body().path("entries").valueStream())
                        .filteredOn(entry -> entry.path("seller").asString().equals(id + "-0"))
                        .extracting(entry -> entry.path("kind").asString())
                        .containsExactly("sale", "funds_deferred");
            }
        }
    }

    @Test
    void aReaderThatFollowsNextGetsEachOnceThoughTheShardsClocksDiffer() {
        ApiWorld api = farApart(FeatureLevel.LATEST);
        api.world
                .machines()
                .forEach(machine ->
                        machine.setWallErrorMs(-400L * api.world.machines().indexOf(machine)));
        for (int number = 0; number < ORDERS; number++) {
            String path = "/v1/checkouts/c" + number;
            api.takes(order("c" + number, "manual"));
            List<String> seen = new ArrayList<>();
            String next = "";
            for (int step = 0; step < 4 * SELLERS; step++) {
                String seller = "c" + number + '-' + step % SELLERS;
                List<String> writes = List.of(
                        "POST " + path + "/legs/" + seller + "/capture {'id':'p'}",
                        "PUT " + path + "/refunds/r" + step + " {'seller':'" + seller + "','amount':1}",
                        "POST " + path + "/legs/" + seller + "/release");
                if (step < 3 * SELLERS) {
                    api.send(Client.ADMIN_KEY, api.world.anyMachine(), writes.get(step / SELLERS));
                }
                Reply page = api.takes("GET " + path + "/entries?after=" + next);
                seen.addAll(idsIn(page));
                next = page.text("next");
            }

            assertThat(seen)
                    .hasSizeGreaterThan(3 * SELLERS)
                    .containsExactlyInAnyOrderElementsOf(idsIn(api.takes("GET " + path + "/entries")));
        }
    }

    private static List<String> idsIn(Reply page) {
        return page.body()
                .path("entries")
                .valueStream()
                .map(entry -> entry.path("id").asString())
                .toList();
    }

    private static String order(String id, String capture) {
        String legs = IntStream.range(0, SELLERS)
                .mapToObj(leg -> "{'seller':'%s-%d','amount':1000,'payable_on_release':true}".formatted(id, leg))
                .collect(joining(","));
        return "PUT /v1/checkouts/%s {'shopper':'u','currency':'USD','payment_method':'t','capture':'%s','legs':[%s]}"
                .formatted(id, capture, legs);
    }
}
