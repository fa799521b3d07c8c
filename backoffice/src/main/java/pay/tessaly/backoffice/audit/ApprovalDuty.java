package pay.tessaly.backoffice.audit;

import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.money.approval.ApprovalCommand;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.money.part.PartTag;

/** Serves a ledger shard's {@link Approvals}, and ends those that nobody has decided in time. */
public final class ApprovalDuty implements Duty {
    private static final long EVERY_MS = 10_000;

    private final Loop loop;
    private final Leader leader;
    private final Approvals approvals;
    private long nextMs = Long.MIN_VALUE;

    public ApprovalDuty(Loop loop, Leader leader, Approvals approvals) {
        this.loop = loop;
        this.leader = leader;
        this.approvals = approvals;
    }

    @Override
    public Decision admit(Decoder command) {
        ApprovalCommand.read(command);
        return Decision.COMMIT;
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        reply.accept(Answer.ok(approvals.show(query.text())::writeReply));
    }

    @Override
    public void tick() {
        if (loop.nowMs() >= nextMs) {
            nextMs = loop.nowMs() + EVERY_MS;
            if (approvals.overdue(loop.wallMs()).findAny().isPresent()) {
                leader.propose(PartTag.APPROVALS.address(new ApprovalCommand.ExpireOverdue()));
            }
        }
    }

    @Override
    public void end() {}
}
