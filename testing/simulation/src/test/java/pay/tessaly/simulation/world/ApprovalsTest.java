package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.api.Route;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.approval.Approval;
import tools.jackson.databind.JsonNode;

/** What a key with an allowance can do alone, and what it needs another for. */
class ApprovalsTest {
    private ApiWorld api = new ApiWorld();

    private String key(String name, String scope, String limits) {
        return api.takes("POST /v1/keys {'name':'%s','scope':'%s'%s}".formatted(name, scope, limits))
                .text("key");
    }

    private String clerk(String name) {
        return key(name, "finance", ",'daily_amount':{'USD':1000},'approval_above':{'USD':600}");
    }

    private static String credit(String id, long amount) {
        return "PUT /v1/sellers/s/adjustments/%s {'currency':'USD','amount':%d,'debit':'platform:adjustments','credit':'seller:s:payable','reason':'r'}"
                .formatted(id, amount);
    }

    private String awaiting(String key, String call) {
        Reply reply = api.call(key, call);
        assertThat(reply.text("code")).as("%s", reply).isEqualTo("awaiting_approval");
        return "/v1/approvals/" + reply.text("approval");
    }

    private List<JsonNode> list(String target) {
        return api.takes("GET " + target).body().path("events").valueStream().toList();
    }

    @Test
    void inventedMoneyWaitsForASecondKeyAndBothAreNamed() {
        String ann = clerk("ann");
        String approval = awaiting(ann, credit("a", 100_000_000));
        assertThat(awaiting(ann, credit("a", 100_000_000).replace("{", "{ "))).isEqualTo(approval);
        assertThat(api.call(ann, credit("a", 5)).text("code")).isEqualTo("other_awaits_approval");
        assertThat(api.call(ann, "POST " + approval + "/approve").text("code")).isEqualTo("own_request");
        assertThat(api.call("GET /v1/sellers/s/adjustments/a").status()).isEqualTo(404);

        assertThat(api.call(clerk("bob"), "POST " + approval + "/approve").text("status"))
                .isEqualTo("completed");

        Reply entry = api.call(ann, credit("a", 100_000_000));
        assertThat(List.of(entry.text("key"), entry.text("approved_by"))).containsExactly("ann", "bob");
        assertThat(list("/v1/audit?key=ann"))
                .extracting(each -> each.path("type").asString()
                        + ' '
                        + each.path("approved_by").asString(""))
                .containsExactlyInAnyOrder("approval.requested ", "adjustment.posted bob");
        assertThat(list("/v1/events"))
                .extracting(each -> each.path("type").asString())
                .filteredOn(type -> type.startsWith("approval."))
                .containsExactly("approval.requested", "approval.approved", "approval.completed");
        assertThat(api.takes("GET /v1/journal?format=csv").body().asString()).contains(",\"ann\",,,\"bob\"\r\n");
    }

    @Test
    void racingRequestsShareOneAllowanceAndRepeatsCostNothing() {
        String ann = clerk("ann");
        List<List<Reply>> racing = IntStream.range(0, 12)
                .mapToObj(each -> api.send(
                        ann,
                        api.world.machine("n" + each % 3),
                        credit("a", 300).replace("/s/", "/s" + each / 2 + "/").replace(":s:", ":s" + each / 2 + ":")))
                .toList();
        assertThat(racing).map(api::await).filteredOn(Reply::isSuccess).hasSize(6);
        assertThat(api.call(ann, credit("rest", 100)).status()).isEqualTo(200);
        awaiting(ann, credit("more", 1));
        awaiting(ann, credit("euros", 1).replace("USD", "EUR"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PUT /v1/payout-runs/r {'currency':'USD'}",
                "PUT /v1/payout-schedules/r {'currency':'USD','every_s':3600}",
                "PUT /v1/tax-remittances/r {'currency':'USD','amount':601}",
                "PUT /v1/sellers/s/destination {'account':'acct_mine','if_version':1}",
                "PUT /v1/sellers/new/destination {'account':'acct_mine'}",
                "PUT /v1/sellers/new/settings {'payout_group':'hourly'}",
                "DELETE /v1/sellers/s/payout-holds/h"
            })
    void theOtherWaysToSendMoneyNeedApprovalToo(String call) {
        String ann = clerk("ann");
        api.takes("PUT /v1/sellers/s/destination {'account':'acct_theirs'}");
        assertThat(api.call(ann, "PUT /v1/sellers/s/payout-holds/h {'reason':'fraud'}")
                        .status())
                .isEqualTo(200);
        String read = "GET " + call.split(" ")[1];
        JsonNode before = api.call(read).body();

        String approval = awaiting(ann, call);

        assertThat(api.call(read).body()).isEqualTo(before);
        assertThat(api.takes("POST " + approval + "/approve").text("status")).isEqualTo("completed");
        assertThat(api.takes(read).body()).isNotEqualTo(before);
        assertThat(api.call(ann, call).isSuccess()).isTrue();
    }

    @Test
    void soDoTheOtherWaysToCreditASeller() {
        api = new ApiWorld(3, FeatureLevel.LATEST, world -> world.gateway().allowOneCapture());
        api.takes(
                "PUT /v1/checkouts/c?wait=9 {'shopper':'u','currency':'USD','payment_method':'tok','legs':[{'seller':'s','amount':900},{'seller':'t','amount':900}]}");
        String capture = api.world.gateway().operations().getLast().id();
        api.world.gateway().control("POST", "/sim/chargebacks", "{\"operation\":\"" + capture + "\",\"amount\":800}");
        api.world.gateway().control("POST", "/sim/unknown-rows", "{\"currency\":\"USD\",\"amount\":700}");
        api.time.passMs(30_000);
        String fact = "/v1/late-facts/"
                + api.takes("GET /v1/late-facts").body().at("/late_facts/0/id").asString();
        String found = api.takes("GET /v1/reconciliation/breaks")
                .body()
                .at("/breaks/0/id")
                .asString();
        String ann = clerk("ann");

        for (String call : List.of(
                "PUT " + fact + "/shares {'legs':[{'seller':'s','amount':800}]}",
                "PUT " + fact + "/allocation?seller=s {'platform_share':700}",
                "POST /v1/reconciliation/breaks/" + found
                        + "/resolve {'resolution':'write_off','note':'n','direction':'in'}")) {
            JsonNode before = api.takes("GET /v1/journal").body().path("entries");
            String approval = awaiting(ann, call);
            assertThat(api.takes("GET /v1/journal").body().path("entries")).isEqualTo(before);
            assertThat(api.takes("POST " + approval + "/approve").body().toString())
                    .contains("completed");
            api.time.passMs(2000);
            assertThat(api.takes("GET /v1/journal").body().path("entries")).hasSizeGreaterThan(before.size());
        }
    }

    @Test
    void everyCallOfFinanceAsksForApprovalOrMovesNothing() {
        assertThat(api.world.machines().getLast().routes()).noneMatch(Route::evadesAllowance);
    }

    @Test
    void anApproverNeedsTheScopeAndTheAmount() {
        String approval = "POST " + awaiting(clerk("ann"), credit("a", 700)) + "/approve";

        assertThat(api.call(key("payer", "payouts", ""), approval).status()).isEqualTo(403);
        assertThat(api.call(key("reader", "read-only", ""), approval).status()).isEqualTo(403);
        assertThat(api.call(key("agent", "support", ""), approval).status()).isEqualTo(404);
        assertThat(api.call(key("junior", "adjustments", ",'max_amount':{'USD':699}"), approval)
                        .text("code"))
                .isEqualTo("exceeds_max_amount");
        assertThat(api.call(key("senior", "adjustments", ",'max_amount':{'USD':700}"), approval)
                        .status())
                .isEqualTo(200);
    }

    @Test
    void theHalvesOfFinanceCannotDoEachOthersWork() {
        assertThat(api.call(key("payer", "payouts", ""), credit("a", 5)).status())
                .isEqualTo(403);
        assertThat(api.call(
                                key("keeper", "adjustments", ""),
                                "PUT /v1/sellers/s/payouts/p {'currency':'USD','amount':1}")
                        .status())
                .isEqualTo(403);
    }

    @Test
    void noLimitedKeyMakesKeys() {
        assertThat(api.call(clerk("ann"), "POST /v1/keys {'name':'friend','scope':'finance'}")
                        .status())
                .isEqualTo(403);
        assertThat(api.call("POST /v1/keys {'name':'k','scope':'admin','daily_amount':{'USD':1}}")
                        .status())
                .isEqualTo(422);
        assertThat(api.call("POST /v1/keys {'name':'k','scope':'finance','approval_above':{'USD':1}}")
                        .text("detail"))
                .contains("daily_amount");
    }

    @Test
    void aRevokedKeysRequestNeedsAnotherRequester() {
        String bob = clerk("bob");
        String approval = awaiting(clerk("ann"), credit("a", 700));
        api.takes("DELETE /v1/keys/ann");

        assertThat(api.call(bob, "POST " + approval + "/approve").text("code")).isEqualTo("key_revoked");
        api.takes("POST " + approval + "/reject");
        assertThat(api.call(bob, credit("a", 700)).text("code")).isEqualTo("not_approved");
        assertThat(api.call(bob, "POST " + approval + "/reopen").text("key")).isEqualTo("bob");
        assertThat(api.takes("POST " + approval + "/approve").text("status")).isEqualTo("completed");
    }

    @Test
    void aRequestThatNobodyDecidesExpiresWithAnEvent() {
        String ann = clerk("ann");
        String approval = awaiting(ann, credit("a", 700));

        api.world.machines().forEach(Machine::kill);
        api.time.passMs(Approval.LIFE_MS - 60_000);
        api.world.machines().forEach(Machine::start);
        api.time.passMs(30_000);
        assertThat(api.takes("GET " + approval).text("status")).isEqualTo("awaiting_approval");
        api.time.passMs(60_000);

        assertThat(list("/v1/events?types=approval.expired")).singleElement().satisfies(event -> {
            assertThat(approval).endsWith('/' + event.at("/data/id").asString());
            assertThat(event.at("/data/status").asString()).isEqualTo("expired");
        });
        assertThat(api.call("POST " + approval + "/approve").status()).isEqualTo(409);
        assertThat(api.call("GET /v1/sellers/s/adjustments/a").status()).isEqualTo(404);
    }

    @Test
    void anApprovedRequestMeetsEveryRule() {
        api.takes("PUT /v1/sellers/s/destination {'account':'acct_1'}");
        String approval = awaiting(clerk("ann"), "PUT /v1/sellers/s/destination {'account':'acct_2','if_version':1}");
        api.takes("PUT /v1/sellers/s/destination {'account':'acct_3','if_version':1}");

        assertThat(api.takes("POST " + approval + "/approve").text("status")).isEqualTo("failed");
        assertThat(api.takes("GET /v1/sellers/s/destination").text("account")).isEqualTo("acct_3");
    }

    @Test
    void anAllowanceWaitsForTheUpgrade() {
        ApiWorld old = new ApiWorld(3, FeatureLevel.V0_6);
        String make = "POST /v1/keys {'name':'k','scope':'finance','daily_amount':{'USD':1}}";
        assertThat(old.call(make).status()).isEqualTo(503);
        old.upgrade();
        assertThat(old.call(old.takes(make).text("key"), credit("a", 2)).text("code"))
                .isEqualTo("awaiting_approval");
    }

    @Test
    void aRetiredKeyMakesRoomAndItsNameStaysTaken() {
        for (int each = 0; each < 2000; each++) {
            key("k" + each, "metrics", "");
        }
        String another = "POST /v1/keys {'name':'another','scope':'metrics'}";
        assertThat(api.call(another).text("code")).isEqualTo("too_many_keys");
        api.takes("DELETE /v1/keys/k7");
        api.takes(another);

        api.takes("DELETE /v1/keys/k8");
        api.takes("DELETE /v1/keys/k7");
        assertThat(api.call("POST /v1/keys {'name':'k7','scope':'metrics'}").text("code"))
                .isEqualTo("name_taken");
    }
}
