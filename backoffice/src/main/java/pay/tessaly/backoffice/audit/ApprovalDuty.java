package pay.tessaly.backoffice.audit;

import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.engine.part.ShardLeader;
import pay.tessaly.money.approval.ApprovalCommand;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.money.part.PartTag;

/** Serves a ledger shard's {@link Approvals}, and ends those that are overdue, or whose sender stopped halfway through giving them up. */
public final class ApprovalDuty implements Duty {
    private static final long EVERY_MS = 10_000;

    private final Loop loop;
    private final Router router;
    private final int shard;
    private final Leader leader;
    private final Approvals approvals;
    private long nextMs = Long.MIN_VALUE;

    public ApprovalDuty(Reactor reactor, int shard, Leader leader, Approvals approvals) {
        loop = reactor.loop();
        router = reactor.router();
        this.shard = shard;
        this.leader = leader;
        this.approvals = approvals;
    }

    @Override
    public Decision admit(Decoder command) {
        FeatureLevel since = ApprovalCommand.read(command).since();
        return Decision.commitUnless(approvals.level().atLeast(since) ? null : ShardLeader.tooNew(since));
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
            approvals.forEachGivenUp((approval, making) ->
                    leader.gate().whenArchived(new ApprovalEnd(router, shard, approval, making, _ -> {})::run));
        }
    }

    @Override
    public void end() {}
}
