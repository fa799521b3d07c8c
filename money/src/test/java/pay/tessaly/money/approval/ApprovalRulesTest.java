package pay.tessaly.money.approval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Verdict;

class ApprovalRulesTest {
    private static final long HOUR_MS = 3_600_000;
    private static final Requester ANN = Requester.of("ann", "Ann");

    private final Desk history = new Desk();
    private Approvals approvals = new Approvals(history);
    private long nowMs = 1000 * HOUR_MS + HOUR_MS / 2;

    private static SavedRequest request(String id, long amount) {
        return new SavedRequest("PUT /x/{id}", "/x/" + id, "", "", "USD", amount, 0);
    }

    /** It goes on from its binary form after every command. */
    private Reply apply(ApprovalCommand command) {
        Reply reply = approvals.apply(new Decoder(command.toBytes()), nowMs, new Effects());
        byte[] image = approvals.toBytes();
        FeatureLevel level = approvals.level();
        approvals = new Approvals(history);
        approvals.upgrade(level);
        approvals.load(new Decoder(image));
        return reply;
    }

    private boolean isAllowed(String id, long amount) {
        return !Desk.open(apply(new ApprovalCommand.Claim(request(id, amount), ANN, 1000, 1000, 0)))
                .flag();
    }

    @Test
    void noTwentyFourHoursHaveMoreThanTheDailyAmount() {
        assertThat(isAllowed("a", 1000)).isTrue();
        nowMs += 24 * HOUR_MS;
        assertThat(isAllowed("b", 1)).isFalse();
        nowMs += HOUR_MS;
        assertThat(isAllowed("c", 1000)).isTrue();
        nowMs -= 30 * HOUR_MS;
        assertThat(isAllowed("d", 1)).isFalse();
    }

    @Test
    void aClaimCannotBeSavedUpForALaterDay() {
        assertThat(isAllowed("a", 1000)).isTrue();
        nowMs += 23 * HOUR_MS;
        assertThat(isAllowed("a", 1000)).isTrue();
        nowMs += 3 * HOUR_MS;
        assertThat(isAllowed("b", 1000)).isFalse();
        nowMs += 24 * HOUR_MS;
        assertThat(isAllowed("c", 1000)).isTrue();
        assertThat(isAllowed("a", 1000)).isFalse();
    }

    @Test
    void aRequestLapsesAfterAWeek() {
        assertThat(isAllowed("a", 1001)).isFalse();
        nowMs += Approval.LIFE_MS;
        String id = request("a", 1001).id();
        assertThat(apply(new ApprovalCommand.Approve(id, Requester.of("bob", ""))))
                .isEqualTo(Verdict.ALREADY_DECIDED);
        assertThat(Approval.read(Desk.open(approvals.show(id))).status()).isEqualTo(Approval.Status.EXPIRED);
    }

    @Test
    void aRequestCountsUntilEveryCopyIsTurnedAway() {
        approvals.upgrade(FeatureLevel.V0_8);
        SavedRequest request = request("a", 1000);
        apply(new ApprovalCommand.Claim(request, ANN, 1000, 1000, 1));
        apply(new ApprovalCommand.Claim(request, ANN, 1000, 1000, 2));
        apply(new ApprovalCommand.Unclaim(request, "ann", 1));
        apply(new ApprovalCommand.Unclaim(request, "ann", 1));
        assertThat(isAllowed("b", 1)).isFalse();

        apply(new ApprovalCommand.Unclaim(request, "ann", 2));
        apply(new ApprovalCommand.Unclaim(request, "ann", 2));
        assertThat(isAllowed("c", 1000)).isTrue();
        assertThat(isAllowed("d", 1)).isFalse();
    }

    @Test
    void whatTheLastReleaseLeftApprovedIsNotFailedUnseen() {
        assertThat(isAllowed("a", 1001)).isFalse();
        String id = request("a", 1001).id();
        apply(new ApprovalCommand.Approve(id, Requester.of("bob", "")));
        approvals.upgrade(FeatureLevel.V0_8);
        nowMs += Approval.LIFE_MS;

        Decoder answer = Desk.open(apply(new ApprovalCommand.Reject(id, ANN)));

        assertThat(Approval.read(answer).status()).isEqualTo(Approval.Status.APPROVED);
        assertThat(Making.read(answer).isTraced()).isFalse();
        approvals.forEachGivenUp((each, _) -> fail("its handler must look for it first"));
    }

    @Test
    void butItIsNotMadeOnceItIsOverdue() {
        assertThat(isAllowed("a", 1001)).isFalse();
        var approve = new ApprovalCommand.Approve(request("a", 1001).id(), Requester.of("bob", ""));
        apply(approve);
        approvals.upgrade(FeatureLevel.V0_8);
        nowMs += Approval.LIFE_MS;

        Decoder answer = Desk.open(apply(approve));

        assertThat(Approval.read(answer).status()).isEqualTo(Approval.Status.APPROVED);
        assertThat(Making.read(answer).error()).startsWith("expired ");
    }

    @Test
    void oneThatFailedForItsEraIsAskedAgainInTheNewOne() {
        approvals.upgrade(FeatureLevel.V0_8);
        assertThat(isAllowed("a", 1001)).isFalse();
        String id = request("a", 1001).id();
        apply(new ApprovalCommand.Approve(id, Requester.of("bob", "")));
        apply(new ApprovalCommand.GiveUp(id, "old_era name the era"));
        apply(new ApprovalCommand.Finish(id, "old_era name the era"));
        assertThat(isAllowed("a", 1001)).isFalse();
        assertThat(Approval.read(Desk.open(approvals.show(id))).status()).isEqualTo(Approval.Status.FAILED);

        var inNewEra = new SavedRequest("PUT /x/{id}", "/x/a", "", "new", "USD", 1001, 0);
        apply(new ApprovalCommand.Claim(inNewEra, ANN, 1000, 1000, 0));

        assertThat(Approval.read(Desk.open(approvals.show(id))))
                .extracting(Approval::status, Approval::request)
                .containsExactly(Approval.Status.AWAITING_APPROVAL, inNewEra);
    }

    @Test
    void aStepOfAnEarlierRoundDoesNothing() {
        approvals.upgrade(FeatureLevel.V0_8);
        assertThat(isAllowed("a", 1001)).isFalse();
        String id = request("a", 1001).id();
        Approval seen = Approval.read(Desk.open(approvals.show(id)));
        apply(new ApprovalCommand.Reject(id, ANN));
        apply(new ApprovalCommand.Reopen(id, ANN));

        assertThat(apply(ApprovalCommand.InRound.of(seen, new ApprovalCommand.Approve(id, Requester.of("bob", "")))))
                .isEqualTo(Verdict.ALREADY_DECIDED);
    }

    @Test
    void onePersonWithTwoKeysCannotApprove() {
        assertThat(isAllowed("a", 1001)).isFalse();
        assertThat(apply(new ApprovalCommand.Approve(request("a", 1001).id(), Requester.of("ann-2", "Ann"))))
                .isEqualTo(Verdict.OWN_REQUEST);
    }

    @Test
    void oneKeyCannotFillTheList() {
        for (int each = 0; each < Approvals.MAX_OPEN_OF_A_KEY; each++) {
            assertThat(isAllowed("r" + each, 1001)).isFalse();
        }
        assertThat(apply(new ApprovalCommand.Claim(request("more", 1001), ANN, 1000, 1000, 0)))
                .isEqualTo(Verdict.TOO_MANY_APPROVALS);
        assertThat(isAllowed("small", 1)).isTrue();
    }
}
