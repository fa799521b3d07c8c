package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.money.approval.Approval;

/** An approval allows one change of one size, and its end says whether that was made. */
class ApprovalOnceTest {
    private static final String PAYOUT = "PUT /v1/sellers/s/payouts/p {'currency':'USD','amount':900}";

    private ApiWorld api = new ApiWorld();

    private String key(String name, String scope, String limits) {
        return api.takes("POST /v1/keys {'name':'%s','scope':'%s'%s}".formatted(name, scope, limits))
                .text("key");
    }

    private String clerk() {
        return key("ann", "finance", ",'daily_amount':{'USD':1000},'approval_above':{'USD':600}");
    }

    private String awaiting(String key, String call) {
        Reply reply = api.call(key, call);
        assertThat(reply.text("code")).as("%s", reply).isEqualTo("awaiting_approval");
        return "/v1/approvals/" + reply.text("approval");
    }

    private Reply decide(String approval, String verb) {
        return api.call("POST " + approval + '/' + verb);
    }

    private void sell(long amount) {
        api.takes(ApiWorld.order("c", amount, "'payment_method':'tok'"));
    }

    private long balance(String account) {
        return api.takes("GET /v1/accounts/" + account + "?currency=USD").number("balance");
    }

    private void chargeBack(long amount) {
        lateFact("chargebacks", OperationType.CAPTURE, amount);
    }

    /** It changes the amount of the chargeback's break. */
    private void winBack(long amount) {
        lateFact("chargeback-reversals", OperationType.CHARGEBACK, amount);
    }

    private void lateFact(String kind, OperationType ofParent, long amount) {
        String parent = api.world.gateway().operations().stream()
                .filter(each -> each.type() == ofParent)
                .findFirst()
                .orElseThrow()
                .id();
        api.world
                .gateway()
                .control("POST", "/sim/" + kind, "{\"operation\":\"%s\",\"amount\":%d}".formatted(parent, amount));
        api.time.passMs(20_000);
    }

    /** Returns the call that puts a shared chargeback of 800 on one seller, with a place for that seller. */
    private String sharedDispute() {
        api = new ApiWorld(3, FeatureLevel.LATEST, world -> world.gateway().allowOneCapture());
        api.takes(
                "PUT /v1/checkouts/c?wait=9 {'shopper':'u','currency':'USD','payment_method':'tok','legs':[{'seller':'s','amount':900},{'seller':'t','amount':900}]}");
        chargeBack(800);
        String fact =
                api.takes("GET /v1/late-facts").body().at("/late_facts/0/id").asString();
        return "PUT /v1/late-facts/" + fact + "/shares {'legs':[{'seller':'%s','amount':800}]}";
    }

    /** Returns the call that writes the break off. */
    private String breakOf(long amount) {
        sell(1_000_000);
        api.takes("PUT /v1/checkouts/c/refunds/r?wait=5 {'seller':'s','amount':1000000}");
        chargeBack(amount);
        String found = api.takes("GET /v1/reconciliation/breaks")
                .body()
                .at("/breaks/0/id")
                .asString();
        return "POST /v1/reconciliation/breaks/" + found + "/resolve {'resolution':'write_off','note':'n'}";
    }

    private String approvedInAPause(String key) {
        sell(5000);
        String approval = awaiting(key, PAYOUT);
        api.takes("POST /v1/intake/payouts/pause");
        assertThat(decide(approval, "approve").status()).isEqualTo(504);
        return approval;
    }

    private void assertFailedForGood(String approval, String code) {
        api.takes("POST /v1/intake/payouts/resume");
        assertThat(decide(approval, "approve").text("status")).isEqualTo("failed");
        assertThat(api.takes("GET " + approval).text("error_code")).isEqualTo(code);
        assertThat(balance("seller:s:payable")).isEqualTo(5000);
    }

    @Test
    void sharesThatFinanceHasCorrectedNeedANewApproval() {
        String onto = sharedDispute();
        String ann = clerk();
        String first = awaiting(ann, onto.formatted("t"));
        assertThat(decide(first, "approve").text("status")).isEqualTo("completed");
        assertThat(api.call(ann, onto.formatted("t")).status()).isEqualTo(200);
        api.takes(onto.formatted("s"));

        assertThat(awaiting(ann, onto.formatted("t"))).isNotEqualTo(first);
        assertThat(decide(first, "approve").text("status")).isEqualTo("completed");
        assertThat(balance("seller:t:payable")).isEqualTo(900);
    }

    @Test
    void aLateCopyOfSharesUndoesNothing() {
        String onto = sharedDispute();
        for (List<String> call : List.of(List.of("first", "t"), List.of("second", "s"), List.of("first", "t"))) {
            api.world.client().nameRequests(call.getFirst());
            api.takes(onto.formatted(call.getLast()));
        }

        assertThat(balance("seller:t:payable")).isEqualTo(900);
    }

    @Test
    void aLateCopyOfAResolutionLeavesAReopenedBreakOpen() {
        String writeOff = breakOf(500);
        api.world.client().nameRequests("first");
        api.takes(writeOff);
        winBack(50);

        assertThat(api.takes(writeOff).text("status")).isEqualTo("open");
    }

    @Test
    void anApprovalOfABreakThatHasChangedFails() {
        String writeOff = breakOf(700);
        String ann = clerk();
        String approval = awaiting(ann, writeOff);
        winBack(50);
        assertThat(awaiting(ann, writeOff)).isEqualTo(approval);

        assertThat(decide(approval, "approve").text("error_code")).isEqualTo("request_outdated");
        assertThat(balance("platform:write_offs")).isZero();
        assertThat(api.takes("GET " + awaiting(ann, writeOff)).number("amount")).isEqualTo(650);
    }

    @ParameterizedTest
    @ValueSource(longs = {550, 700})
    void aResolutionThatWasAllowedDoesNotCoverTheReopenedBreak(long amount) {
        String writeOff = breakOf(amount);
        String ann = clerk();
        Reply first = api.call(ann, writeOff);
        if (!first.isSuccess()) {
            decide("/v1/approvals/" + first.text("approval"), "approve");
        }
        api.time.passMs(2000);
        assertThat(balance("platform:write_offs")).isEqualTo(-amount);
        winBack(50);

        awaiting(ann, writeOff);
    }

    @ParameterizedTest
    @ValueSource(strings = {"destination {'account':'acct_1'", "settings {'payout_group':'g'"})
    void aVersionThatHasYetToComeIsRefusedEvenIfNothingChanges(String change) {
        String call = "PUT /v1/sellers/s/" + change;
        api.takes(call + '}');

        assertThat(api.call(call + ",'if_version':2}").text("code")).endsWith("_changed");
        assertThat(api.call(clerk(), call + ",'if_version':2}").text("code")).endsWith("_changed");
    }

    @Test
    void anApproversLimitIsForTheWholeRefund() {
        sell(5_000_000);
        String desk = key("desk", "support", ",'daily_amount':{'USD':100}");
        String small = key("small", "support", ",'max_amount':{'USD':1000}");
        String approval =
                awaiting(desk, "PUT /v1/checkouts/c/refunds/r {'seller':'s','amount':5000000,'platform_share':500}");

        assertThat(api.call(small, "POST " + approval + "/approve").text("code"))
                .isEqualTo("exceeds_max_amount");
        decide(approval, "reject");
        assertThat(api.call(small, "POST " + approval + "/reopen").text("code")).isEqualTo("exceeds_max_amount");
    }

    @Test
    void anApprovedRequestThatMadeNothingCanBeWithdrawn() {
        String ann = clerk();
        String approval = approvedInAPause(ann);

        assertThat(api.call(ann, "POST " + approval + "/reject").text("status")).isEqualTo("failed");
        assertThat(decide(approval, "reject").status()).isEqualTo(200);
        assertFailedForGood(approval, "withdrawn");

        api.call(ann, "POST " + approval + "/reopen");
        assertThat(decide(approval, "approve").text("status")).isEqualTo("completed");
    }

    @Test
    void lateCopiesOfDecisionsLeaveAReopenedRequestAlone() {
        String ann = clerk();
        String approval = approvedInAPause(ann);
        api.world.client().nameRequests("first");
        decide(approval, "approve");
        decide(approval, "reject");
        api.takes("POST /v1/intake/payouts/resume");
        assertThat(api.call(ann, "POST " + approval + "/reopen").text("status")).isEqualTo("awaiting_approval");

        assertThat(decide(approval, "approve").text("code")).isEqualTo("already_decided");
        assertThat(decide(approval, "reject").text("code")).isEqualTo("already_decided");

        api.world.client().nameRequests("second");
        assertThat(decide(approval, "reject").text("status")).isEqualTo("rejected");
        api.world.client().nameRequests("first");
        assertThat(api.call(ann, "POST " + approval + "/reopen").text("code")).isEqualTo("already_decided");
    }

    @Test
    void bothCopiesOfAnApprovalAreToldThatItIsMade() {
        String approval = approvedInAPause(clerk());
        decide(approval, "reject");
        api.takes("POST /v1/intake/payouts/resume");
        api.call(key("cy", "finance", ""), "POST " + approval + "/reopen");
        api.world.client().nameRequests("doubled");
        List<String> answers = new ArrayList<>();
        api.world
                .machines()
                .forEach(node -> api.world
                        .client()
                        .call(node, "POST", approval + "/approve", "", reply -> answers.add(reply.text("status"))));
        api.time.passMs(5000);

        assertThat(answers).hasSameSizeAs(api.world.machines()).containsOnly("completed");
    }

    @Test
    void anApprovalThatGot504GoesOnUnderItsRequestId() {
        String ann = clerk();
        api.world.client().nameRequests("first");
        String approval = approvedInAPause(ann);
        api.takes("POST /v1/intake/payouts/resume");

        assertThat(decide(approval, "approve").text("status")).isEqualTo("completed");
    }

    @Test
    void itIsNotMadeInTheNameOfARevokedKey() {
        String approval = approvedInAPause(clerk());
        api.takes("DELETE /v1/keys/ann");

        assertFailedForGood(approval, "key_revoked");
    }

    @Test
    void itExpires() {
        String approval = approvedInAPause(clerk());
        api.world.machines().forEach(Machine::kill);
        api.time.passMs(Approval.LIFE_MS);
        api.world.machines().forEach(Machine::start);
        api.time.passMs(60_000);

        assertThat(api.takes("GET " + approval).text("status")).isEqualTo("failed");
        assertFailedForGood(approval, "expired");
    }

    /** The approver's node freezes at each moment in turn, and wakes after the withdrawal with its command still in hand. */
    @ParameterizedTest
    @ValueSource(strings = {"platform:adjustments", "platform:tax"})
    void aWithdrawalTellsWhetherTheRequestWasMade(String debit) {
        api = new ApiWorld(5, FeatureLevel.LATEST);
        api.world.wires().keepOrder();
        api.world.wires().setDistance((from, to) -> from == to ? 0 : 5);
        api.takes(
                "PUT /v1/checkouts/c?wait=9 {'shopper':'u','currency':'USD','payment_method':'tok','legs':[{'seller':'z','amount':900000,'tax':800000}]}");
        String ann = clerk();
        Set<String> ends = new HashSet<>();
        for (int afterMs = 30; afterMs < 330; afterMs += 15) {
            String path = "/v1/sellers/s" + afterMs + "/adjustments/a";
            String approval = awaiting(
                    ann,
                    "PUT %s {'currency':'USD','amount':700,'debit':'%s','credit':'seller:s%d:payable','reason':'r'}"
                            .formatted(path, debit, afterMs));
            Machine approver = api.world.machine("n4");
            api.send(Client.ADMIN_KEY, approver, "POST " + approval + "/approve");
            api.time.passMs(afterMs);
            Runnable thaw = approver.freeze();
            api.world.client().await(() -> api.world.machine("n0"), "POST", approval + "/reject", "");
            String end = api.takes("GET " + approval).text("status");
            thaw.run();
            api.time.passMs(5000);

            assertThat(api.takes("GET " + approval).text("status")).isEqualTo(end);
            assertThat(api.call("GET " + path).isSuccess()).as(end).isEqualTo(end.equals("completed"));
            ends.add(end);
        }
        assertThat(ends).contains("failed", "completed").doesNotContain("approved");
    }

    @Test
    void aRequestThatIsTurnedAwayCostsNothingOfTheDay() {
        sell(5000);
        String ann = key("ann", "payouts", ",'daily_amount':{'USD':1000}");
        api.takes("POST /v1/intake/payouts/pause");
        assertThat(api.call(ann, PAYOUT).status()).isEqualTo(503);
        api.takes("POST /v1/intake/payouts/resume");

        assertThat(api.call(ann, PAYOUT.replace("/p ", "/q ")).isSuccess()).isTrue();
        awaiting(ann, PAYOUT);
    }

    @Test
    void anApprovalWaitsForTheEndOfTheUpgrade() {
        api = new ApiWorld(3, FeatureLevel.V0_7);
        sell(5000);
        String approval = awaiting(clerk(), PAYOUT);
        assertThat(decide(approval, "approve").status()).isEqualTo(503);

        api.upgrade();

        assertThat(decide(approval, "approve").text("status")).isEqualTo("completed");
    }
}
