package pay.tessaly.engine.leader;

import java.util.function.IntUnaryOperator;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.money.saga.Reply;

/** The back office's work that a ledger shard's leader carries: payout runs and verification. */
public interface LedgerDuties {
    @FunctionalInterface
    interface Factory {
        /** @param takeSpare is asked for a number of gateway calls, and gives as many as are spare */
        LedgerDuties start(Leader leader, IntUnaryOperator takeSpare);
    }

    Reply verify(Instruction.Verify asked);

    void tick();

    void end();
}
