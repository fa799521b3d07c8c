package pay.tessaly.money.approval;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.saga.Requester;

/** Everything that can change {@link Approvals}. Each may arrive twice, or late. */
public sealed interface ApprovalCommand extends Encodable {
    /** Asks whether a request may be made. The answer is a flag, and then the {@link Approval} that it needs, if the flag is set. */
    record Claim(SavedRequest request, Requester requester, long approvalAbove, long dailyAmount)
            implements ApprovalCommand {}

    record Approve(String id, Requester by) implements ApprovalCommand {}

    record Reject(String id, Requester by) implements ApprovalCommand {}

    /** One that ended without effect awaits approval again, as this requester's. */
    record Reopen(String id, Requester by) implements ApprovalCommand {}

    /** @param error see {@link Approval#error} */
    record Finish(String id, String error) implements ApprovalCommand {}

    record ExpireOverdue() implements ApprovalCommand {}

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Claim claim -> {
                claim.request.write(out.number(0));
                claim.requester.write(out);
                out.number(claim.approvalAbove).number(claim.dailyAmount);
            }
            case Approve(String id, Requester by) -> by.write(out.number(1).text(id));
            case Reject(String id, Requester by) -> by.write(out.number(2).text(id));
            case Reopen(String id, Requester by) -> by.write(out.number(3).text(id));
            case Finish(String id, String error) -> out.number(4).text(id).text(error);
            case ExpireOverdue() -> out.number(5);
        }
    }

    static ApprovalCommand read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new Claim(SavedRequest.read(in), Requester.read(in), in.number(), in.number());
            case 1 -> new Approve(in.text(), Requester.read(in));
            case 2 -> new Reject(in.text(), Requester.read(in));
            case 3 -> new Reopen(in.text(), Requester.read(in));
            case 4 -> new Finish(in.text(), in.text());
            case 5 -> new ExpireOverdue();
            default -> throw MalformedException.unknown("command of approvals", tag);
        };
    }
}
