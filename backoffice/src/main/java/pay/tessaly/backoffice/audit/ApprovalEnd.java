package pay.tessaly.backoffice.audit;

import java.util.function.Consumer;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.approval.ApprovalCommand;
import pay.tessaly.money.approval.Making;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Reply;

/**
 * Ends an approval whose request is given up. It closes the permit, and so learns whether a copy of the request has used it.
 *
 * @param home the shard that keeps the approvals. An adjustment of tax is made there, whatever its target
 * @param then gets that shard's answer to {@link ApprovalCommand.Finish}, or the first that is no success
 */
public record ApprovalEnd(Router router, int home, Approval approval, Making making, Consumer<Answer> then) {
    public void run() {
        Making.Target target = making.target();
        if (target == null) {
            finish(false);
        } else {
            close(target, atTarget -> close(new Making.Target(home, ""), atHome -> finish(atTarget || atHome)));
        }
    }

    private void close(Making.Target where, Consumer<Boolean> wasMade) {
        router.write(where.shard(), approval.permitFor(where.subject()).closing(), answer -> {
            if (answer instanceof Answer.Ok ok) {
                wasMade.accept(Reply.valueOf(ok.body()).flag());
            } else {
                then.accept(answer);
            }
        });
    }

    private void finish(boolean wasMade) {
        var finish = new ApprovalCommand.Finish(approval.request().id(), wasMade ? "" : making.error());
        router.write(home, PartTag.APPROVALS.address(ApprovalCommand.InRound.of(approval, finish)), then);
    }
}
