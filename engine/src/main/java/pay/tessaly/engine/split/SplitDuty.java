package pay.tessaly.engine.split;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.engine.part.Stint;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.money.saga.Ownership;

/** A leader's share in splits. A parent's serves its history and gives its ids up, and a child's fills its shard. */
public final class SplitDuty implements Duty {
    private static final Answer DONE = new Answer.Ok(new byte[0]);

    private final Stint stint;
    private final List<Part> parts;
    private final SplitState state;
    private final Ownership ownership;
    private final @Nullable Filler filler;
    private final boolean beganWithOldOutbox;

    public SplitDuty(Reactor reactor, Shard shard, Stint stint, ShardState shardState) {
        this.stint = stint;
        parts = shardState.parts();
        state = shardState.part(SplitState.class);
        ownership = state.ownership();
        Split origin = reactor.view().placement().splits().thatMade(shard.id());
        filler = origin == null ? null : new Filler(reactor, stint, state, origin);
        beganWithOldOutbox = state.sharesOldOutbox();
    }

    /** A child waits for these as its parent did: see {@link pay.tessaly.engine.legacy.InheritedOutbox}. */
    public boolean awaitsOldPosts() {
        return beganWithOldOutbox && state.orchestrator.outbox().isSharing();
    }

    @Override
    public Decision admit(Decoder command) {
        return Decision.commitUnless(
                switch (SplitCommand.read(command)) {
                    case SplitCommand.Copy _ -> throw new MalformedException("only a child's own leader fills it");
                    case SplitCommand.Give(int child, HashSlice slice) -> admitGive(child, slice);
                    case SplitCommand.Taken(int child, long _) -> child == ownership.lastHeir() ? null : DONE;
                });
    }

    /**
     * An outbox shares one stream at most, so a child first sees its parent's entries posted. And a child waits for no lease of
     * its parent's, so no earlier leader's may be left. Nor does it look for commits that its parent has lost.
     */
    private @Nullable Answer admitGive(int child, HashSlice slice) {
        if (ownership.heir(child) != null) {
            return DONE;
        }
        if (!slice.equals(ownership.slice().given())
                || state.orchestrator.outbox().isSharing()
                || stint.continuity().isWatched()
                || stint.earlierLeaseLeftMs() > 0) {
            return Answer.unavailable("the shard can't be split yet");
        }
        stint.endForSplit(child);
        return null;
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        HistoryPiece piece = HistoryPiece.of(state.history, parts, HistoryPiece.Query.read(query));
        reply.accept(piece == null ? Answer.unavailable("the shard has no such history to give") : Answer.ok(piece));
    }

    @Override
    public void tick() {
        if (filler != null) {
            filler.proceed();
        }
    }

    @Override
    public void end() {}
}
