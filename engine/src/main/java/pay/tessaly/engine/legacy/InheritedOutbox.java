package pay.tessaly.engine.legacy;

import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.leader.OutboxRelay;
import pay.tessaly.engine.leader.ShardContext;
import pay.tessaly.engine.part.OldWork;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Outbox;

/**
 * Posts the outbox that an old release left. Release 0.3 showed a checkout as completed once the ledger had its sales, a
 * commit before its own shard knew. Were the shard to answer first, it could show that checkout as pending again.
 */
public final class InheritedOutbox implements OldWork {
    private final Outbox outbox;
    private final OutboxRelay relay;

    public InheritedOutbox(ShardContext context, Leader leader, Orchestrator shard) {
        outbox = shard.outbox();
        relay = new OutboxRelay(context, leader, shard, () -> false);
    }

    @Override
    public boolean proceed() {
        relay.pushSoon();
        return outbox.size() == 0;
    }

    @Override
    public void end() {
        relay.end();
    }
}
