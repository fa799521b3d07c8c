package pay.tessaly.backoffice.events;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.engine.split.Redirect;
import pay.tessaly.money.checkout.ReleaseEvents;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.money.pending.Funds;

/** A checkout shard's leader, as it takes releases for {@link ReleaseEvents}. */
public record ReleaseReceiver(int shard, ShardState state, BackupHold backup, Loop loop) implements Duty {
    /** A younger release's event is too new to be evicted. Nearly all are, and the leader then looks nothing up. */
    private static final long FRESH_MS = 2000;

    /** A backup has the ledger's image first, which may lack this release. */
    @Override
    public Decision admit(Decoder command) {
        List<Funds> released = ReleaseEvents.read(command);
        if (backup.isHolding()) {
            return new Decision.AnswerNow(Answer.unavailable("a backup is taking the shards' images"));
        }
        state.part(ReleaseEvents.class)
                .keysOf(released, loop.wallMs() - FRESH_MS)
                .forEach(state.history()::enclose);
        return Decision.commitUnless(
                released.size() == 1
                        ? Redirect.ifNeeded(
                                state.ownership(), shard, released.getFirst().checkout())
                        : null);
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        throw new MalformedException("releases take no queries");
    }

    @Override
    public void tick() {}

    @Override
    public void end() {}
}
