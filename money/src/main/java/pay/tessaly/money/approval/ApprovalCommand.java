package pay.tessaly.money.approval;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Verdict;

/** Everything that can change {@link Approvals}. Each may arrive twice, or late. */
public sealed interface ApprovalCommand extends Encodable {
    /**
     * Asks whether a request may be made. The answer is a flag, and then the {@link Approval} that it needs, if the flag is set.
     *
     * @param attempt names this copy of the request for an {@link Unclaim}. It is 0 below V0_8
     */
    record Claim(SavedRequest request, Requester requester, long approvalAbove, long dailyAmount, long attempt)
            implements ApprovalCommand {}

    /** A claim for a request that can't wait for an approval. It is counted, or gets {@link Verdict#BEYOND_ALLOWANCE}. */
    record Spend(Claim claim) implements ApprovalCommand {}

    /** That copy of the request was turned away, and has saved nothing. */
    record Unclaim(SavedRequest request, String key, long attempt) implements ApprovalCommand {}

    /** A step that counts only if its approval hasn't been reopened since its sender read it. */
    record InRound(long round, Step step) implements ApprovalCommand {
        public static InRound of(Approval seen, Step step) {
            return new InRound(seen.round(), step);
        }
    }

    record ExpireOverdue() implements ApprovalCommand {}

    /** The answer is the {@link Approval}, and from V0_8 its {@link Making} if it is approved. */
    sealed interface Step extends ApprovalCommand {
        String id();

        /** Whether a person's step would change an approval that has this status. */
        default boolean decides(Approval.Status status) {
            return switch (this) {
                case Approve _ -> status == Approval.Status.AWAITING_APPROVAL;
                case Reject _ -> status.isOpen();
                case Reopen _ -> !status.isOpen() && status != Approval.Status.COMPLETED;
                case Aim _, GiveUp _, Finish _ -> false;
            };
        }
    }

    record Approve(String id, Requester by) implements Step {}

    /** One that is approved is given up. */
    record Reject(String id, Requester by) implements Step {}

    /** One that ended without effect awaits approval again, as this requester's. */
    record Reopen(String id, Requester by) implements Step {}

    /** Must commit before the request's command leaves. */
    record Aim(String id, Making.Target target) implements Step {}

    /** @param error see {@link Approval#error} */
    record GiveUp(String id, String error) implements Step {}

    /** @param error empty if the request was made. From V0_8 any other says that its permit is closed unused */
    record Finish(String id, String error) implements Step {}

    default FeatureLevel since() {
        return switch (this) {
            case Claim claim -> claim.attempt == 0 ? FeatureLevel.V0_7 : FeatureLevel.V0_8;
            case Approve _, Reject _, Reopen _, Finish _, ExpireOverdue _ -> FeatureLevel.V0_7;
            case Spend _, Unclaim _, InRound _, Aim _, GiveUp _ -> FeatureLevel.V0_8;
        };
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Claim claim ->
                writeClaim(
                        claim,
                        claim.attempt == 0 ? out.number(0) : out.number(6).fixed64(claim.attempt));
            case Spend(Claim claim) -> writeClaim(claim, out.number(11).fixed64(claim.attempt));
            case Approve(String id, Requester by) -> by.write(out.number(1).text(id));
            case Reject(String id, Requester by) -> by.write(out.number(2).text(id));
            case Reopen(String id, Requester by) -> by.write(out.number(3).text(id));
            case Finish(String id, String error) -> out.number(4).text(id).text(error);
            case ExpireOverdue() -> out.number(5);
            case Unclaim(SavedRequest request, String key, long attempt) -> {
                request.write(out.number(7));
                out.text(key).fixed64(attempt);
            }
            case InRound(long round, Step step) -> step.write(out.number(8).number(round));
            case Aim(String id, Making.Target target) ->
                target.write(out.number(9).text(id));
            case GiveUp(String id, String error) -> out.number(10).text(id).text(error);
        }
    }

    static ApprovalCommand read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> readClaim(0, in);
            case 5 -> new ExpireOverdue();
            case 6 -> readClaim(in.fixed64(), in);
            case 7 -> new Unclaim(SavedRequest.read(in), in.text(), in.fixed64());
            case 8 -> new InRound(in.number(), readStep(in.count(), in));
            case 11 -> new Spend(readClaim(in.fixed64(), in));
            default -> readStep(tag, in);
        };
    }

    private static void writeClaim(Claim claim, Encoder out) {
        claim.request.write(out);
        claim.requester.write(out);
        out.number(claim.approvalAbove).number(claim.dailyAmount);
    }

    private static Claim readClaim(long attempt, Decoder in) {
        return new Claim(SavedRequest.read(in), Requester.read(in), in.number(), in.number(), attempt);
    }

    private static Step readStep(int tag, Decoder in) {
        return switch (tag) {
            case 1 -> new Approve(in.text(), Requester.read(in));
            case 2 -> new Reject(in.text(), Requester.read(in));
            case 3 -> new Reopen(in.text(), Requester.read(in));
            case 4 -> new Finish(in.text(), in.text());
            case 9 -> new Aim(in.text(), Making.Target.read(in));
            case 10 -> new GiveUp(in.text(), in.text());
            default -> throw MalformedException.unknown("command of approvals", tag);
        };
    }
}
