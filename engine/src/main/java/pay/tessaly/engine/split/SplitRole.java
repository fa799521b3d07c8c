package pay.tessaly.engine.split;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.engine.extension.Coverage;
import pay.tessaly.engine.gateway.Briefing;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.saga.Ownership;

/**
 * Leads a shard across a change of its ids, by making that look like an election. The shard's own role ends before the
 * entry is proposed, and a new one starts when it is applied. Callers wait for that one commit.
 *
 * <p>So no command that was screened for the old ids is applied after the entry, no read is answered for them, and no
 * gateway call is started for them. Each side then takes its open work on as it would that of a leader that has stepped down.
 */
final class SplitRole implements LeaderRole {
    private static final Answer DONE = new Answer.Ok(new byte[0]);

    private final SplittableShard machine;
    private final Ownership ownership;
    private final Leader leader;
    private final Answer wait;
    private final @Nullable Filler filler;
    private Stint stint;
    private LeaderRole inner;
    private boolean ended;

    SplitRole(SplittableShard machine, Leader leader) {
        this.machine = machine;
        this.leader = leader;
        ownership = machine.ownership();
        wait = new Answer.Moved(machine.shard.id());
        Split origin = machine.reactor.view().placement().splits().thatMade(machine.shard.id());
        filler = origin == null ? null : new Filler(machine, leader, origin);
        stint = new Stint(leader, leader.firstEntry());
        inner = machine.inner.lead(stint);
    }

    /** The shard has given its ids up, or taken them over. */
    void restart(boolean tookOver) {
        if (!ended) {
            long follows = tookOver ? Stint.PARENTS_LAST_ENTRY : stint.lastEntry();
            pause(Stint.NO_ENTRY);
            stint = new Stint(leader, follows == Stint.NO_ENTRY ? Stint.NO_ENTRY : follows + 1);
            inner = machine.inner.lead(stint);
        }
    }

    private void pause(long lastEntry) {
        if (!stint.isOver()) {
            stint.end(lastEntry);
            inner.end();
        }
    }

    @Override
    public @Nullable Answer screen(Decoder command, Encoder logged) {
        if (stint.isOver() || ownership.isFilling()) {
            return wait;
        }
        if (!SplitCommand.starts(command)) {
            return inner.screen(command, logged);
        }
        return switch (SplitCommand.read(command)) {
            case SplitCommand.Copy _ -> throw new MalformedException("only a child's own leader fills it");
            case SplitCommand.Give(int child, HashSlice slice) -> screenGive(child, slice);
            case SplitCommand.Taken(int child, long _) -> child == ownership.lastHeir() ? null : DONE;
        };
    }

    /** An outbox shares one stream at most, so a child first sees its parent's entries posted. */
    private @Nullable Answer screenGive(int child, HashSlice slice) {
        if (ownership.heir(child) != null) {
            return DONE;
        }
        if (!slice.equals(ownership.slice().given())
                || machine.orchestrator.outbox().isSharing()) {
            return Answer.unavailable("the shard can't be split yet");
        }
        pause(Stint.lastEntryBeforeSplit(leader, child));
        return null;
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        if (stint.isOver()) {
            reply.accept(wait);
        } else if (Coverage.starts(query) && !Coverage.read(query).holdsAt(machine.shard.id(), ownership)) {
            reply.accept(Answer.unavailable("a shard is being split"));
        } else if (Query.Brief.starts(query)) {
            brief((Query.Brief) Query.read(query), reply);
        } else if (SplitCommand.starts(query)) {
            HistoryPiece piece = HistoryPiece.of(machine.history, HistoryPiece.Query.read(query));
            reply.accept(
                    piece == null ? Answer.unavailable("the shard has no such history to give") : Answer.ok(piece));
        } else {
            inner.read(query, reply);
        }
    }

    /** What the role knew of its calls before a split goes to the roles of both sides. */
    private void brief(Query.Brief brief, Consumer<Answer> reply) {
        long lastEntry = brief.briefing().lastEntry();
        if (lastEntry == Stint.PARENTS_LAST_ENTRY && ownership.isFilling()) {
            reply.accept(wait);
            return;
        }
        if (lastEntry < Stint.PARENTS_LAST_ENTRY && lastEntry + 1 == stint.firstEntry()) {
            var forChild =
                    new Briefing(Stint.PARENTS_LAST_ENTRY, brief.briefing().notes());
            machine.reactor.router().read(ownership.lastHeir(), new Query.Brief(forChild), 0, _ -> {});
        }
        inner.read(new Decoder(brief.toBytes()), reply);
    }

    @Override
    public void committed(long waitedMs, long tookMs) {
        inner.committed(waitedMs, tookMs);
    }

    /** What a child has copied is out of date until it takes over, so its role has no duties before that. */
    @Override
    public void tick() {
        if (!stint.isOver() && !ownership.isFilling()) {
            inner.tick();
        }
        if (filler != null) {
            filler.proceed();
        }
    }

    @Override
    public void end() {
        ended = true;
        pause(leader.lastEntry());
    }
}
