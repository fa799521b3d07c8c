package pay.tessaly.engine.leader;

import java.util.function.ToIntBiFunction;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Reply;

/** The back office's work that a ledger shard's leader carries: payout runs and verification. */
public interface LedgerDuties {
    @FunctionalInterface
    interface Factory {
        /** @param takeSpare is asked for a number of calls at a run's gateway, and gives as many as are spare */
        LedgerDuties start(Leader leader, ToIntBiFunction<GatewayNumber, Integer> takeSpare);
    }

    Reply verify(Instruction.Verify asked);

    void tick();

    void end();
}
