package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.simulation.world.ApiWorld.order;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;

/** What the table of routes allows a key, and a standby. */
class RouteRulesTest {
    private static final String MANUAL = "'payment_method':'t','capture':'manual'";

    private final ApiWorld api = new ApiWorld();

    private List<String> calls(Predicate<Route> which) {
        return api.world.machines().getLast().routes().stream()
                .filter(which)
                .map(route -> route.method() + ' ' + route.path().replaceAll("\\{\\w+}", "x"))
                .toList();
    }

    private String limitedKey() {
        return api.takes("POST /v1/keys {'name':'k','scope':'admin','max_amount':{'USD':1000}}")
                .text("key");
    }

    @Test
    void aStandbyRefusesEveryWriteButThoseThatItNeeds() {
        Enabling.atOnce(api.world);
        ArchiveOperator operator = new ArchiveOperator(api.world);
        ArchiveOperator.Restored restored =
                operator.takeOver(() -> api.world.machines().forEach(Machine::destroy));
        Machine standby = operator.start(restored, 3).getFirst();

        assertThat(calls(route -> !route.method().equals("GET")))
                .filteredOn(
                        call -> !api.call(standby, call + " [").text("detail").endsWith("waits for `tpay promote`"))
                .containsExactlyInAnyOrder(
                        "POST /v1/restore/promote",
                        "POST /v1/cluster/init",
                        "POST /v1/cluster/nodes/x/start-without",
                        "PUT /v1/cluster/time",
                        "PUT /v1/verifications/x");
    }

    @Test
    void theNarrowScopesHaveJustTheirCalls() {
        assertThat(calls(route -> route.scopes().contains(Scope.METRICS))).containsExactly("GET /metrics");
        assertThat(calls(route -> route.scopes().contains(Scope.EXPORT)))
                .containsExactlyInAnyOrder("GET /v1/events", "GET /v1/journal");
        assertThat(calls(route -> route.access() == Route.Access.READ && Scope.CHECKOUT.allows(route)))
                .containsExactlyInAnyOrder(
                        "GET /v1/checkouts/x",
                        "GET /v1/checkouts/x/refunds",
                        "GET /v1/checkouts/x/refunds/x",
                        "GET /v1/checkouts/x/full-refunds/x",
                        "GET /v1/checkouts/x/timeline",
                        "GET /v1/checkouts/x/refund-preview",
                        "GET /v1/checkouts/x/legs/x/funds",
                        "GET /v1/era",
                        "GET /v1/node/checkouts");
        assertThat(calls(route -> route.access() == Route.Access.CHECKOUT && Scope.SUPPORT.allows(route)))
                .containsExactlyInAnyOrder(
                        "POST /v1/checkouts/x/cancel",
                        "POST /v1/checkouts/x/legs/x/cancel",
                        "PUT /v1/checkouts/x/refunds/x",
                        "PUT /v1/checkouts/x/full-refunds/x");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"capture", "cancel", "legs/s/capture {'id':'p','amount':1}", "legs/s/cancel"})
    void aLimitedKeyEndsNoLargerHold(String call) {
        String key = limitedKey();
        api.takes(order("large", 1001, MANUAL));
        api.takes(order("euros", 1, MANUAL).replace("USD", "EUR"));
        api.takes(order("small", 1000, MANUAL));

        for (String id : List.of("large", "euros")) {
            assertThat(api.call(key, "POST /v1/checkouts/" + id + '/' + call).text("code"))
                    .isEqualTo("exceeds_max_amount");
        }
        assertThat(api.call(key, "POST /v1/checkouts/small/" + call).isSuccess())
                .isTrue();
    }

    @Test
    void norDoesItReleaseMore() {
        String key = limitedKey();
        api.takes(order("c", 1001, "'payment_method':'t'").replace("}]", ",'payable_on_release':true}]"));

        assertThat(api.call(key, "PUT /v1/payout-holds/h {'reason':'fraud'}").status())
                .isEqualTo(200);
        assertThat(api.call(key, "POST /v1/checkouts/c/legs/s/release").text("code"))
                .isEqualTo("exceeds_max_amount");
        assertThat(calls(Route::isUnbounded))
                .containsExactlyInAnyOrder(
                        "DELETE /v1/payout-holds/x",
                        "DELETE /v1/sellers/x/payout-holds/x",
                        "PUT /v1/sellers/x/destination",
                        "PUT /v1/sellers/x/settings",
                        "PUT /v1/payout-runs/x",
                        "PUT /v1/payout-schedules/x")
                .allMatch(call -> api.call(key, call).text("code").equals("exceeds_max_amount"));
    }

    @Test
    void itsFullRefundCountsOnlyWhatIsCaptured() {
        String key = limitedKey();
        api.takes(order("c", 5000, MANUAL).replace("}]", "},{'seller':'t','amount':5000}]"));
        api.takes("POST /v1/checkouts/c/legs/t/cancel");

        assertThat(api.call("POST /v1/checkouts/c/legs/s/capture?wait=5 {'id':'p','amount':500}")
                        .status())
                .isEqualTo(200);
        assertThat(api.call(key, "PUT /v1/checkouts/c/full-refunds/r?wait=5 {}").number("amount"))
                .isEqualTo(500);
    }
}
