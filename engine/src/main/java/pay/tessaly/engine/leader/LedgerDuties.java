package pay.tessaly.engine.leader;

import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.query.Instruction;

/** The back office's work that a ledger shard's leader carries: payout runs and verification. */
public interface LedgerDuties {
    @FunctionalInterface
    interface Factory {
        LedgerDuties start(Leader leader, RunGate gate);
    }

    Answer verify(Instruction.Verify asked);

    void tick();

    void end();
}
