package pay.tessaly.cluster.replica;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardStore;

/**
 * A move's new host, from the switch until it has caught up. It asks the old host for its log and its term, and works
 * out how much of the {@link RestartRule} that saves it: see {@link Worth}.
 */
final class Heir {
    enum Worth {
        /**
         * Neither host has restarted, and this one has yet to vote or acknowledge. The old host's state has all that
         * the replica ever promised, so it starts without its peers' reports.
         */
        ALL_PROMISES,
        /**
         * This copy has been on its disk since the switch. With the old host's log it counts as one replica that has
         * restarted, and asks its peers as that would.
         */
        A_RESTART,
        /** The replica still counts as damaged, but if a loss is accepted, these entries are no part of it. */
        ENTRIES
    }

    private final Reactor reactor;
    private final ShardStore store;
    private final BiConsumer<String, @Nullable LogPosition> onAnswer;

    /**
     * Names this copy while it has yet to hold an assignment, or is 0. It is kept only in memory. If the switched move
     * names it, this very run made the copy, so no earlier run on this node can have voted or acknowledged since the
     * old host retired. A disk couldn't prove that, since it may be an old one.
     */
    private long ticket;

    private boolean isFirstRun;
    private boolean askedWitnessesLast;
    private @Nullable ReplicaHandoff asking;
    private ReplicaHandoff.@Nullable Found found;

    /** @param onAnswer given the old host's address, and how far it has applied if it answered in time */
    Heir(Reactor reactor, ShardStore store, BiConsumer<String, @Nullable LogPosition> onAnswer) {
        this.reactor = reactor;
        this.store = store;
        this.onAnswer = onAnswer;
    }

    /** The copy is ready for the switch. */
    void drawTicket() {
        store.nameCopy(() -> ticket = ticket != 0
                ? ticket
                : Shard.Move.ticket(store.copyId(), reactor.loop().random().nextInt() | 1));
    }

    long ticket() {
        return ticket;
    }

    /** The assignment is this node's. Returns true, and asks, if it was switched to the ticket, which is used up either way. */
    boolean redeemTicket(Shard shard) {
        Shard.Move move = shard.switchedMove();
        boolean matches = move != null && ticket != 0 && move.ticket() == ticket;
        ticket = 0;
        if (move != null && matches) {
            isFirstRun = true;
            ask(shard, move, true);
        }
        return matches;
    }

    /** For a replica that has neither reached its floor, nor a leader to bring it there. */
    void askAgain(Shard shard, int replicaId, boolean isHalted) {
        Shard.Move move = shard.switchedMove();
        if (isAsking() || found != null || move == null || move.replicaId() != replicaId) {
            return;
        }
        boolean isOwnCopy = store.copyId() != 0 && Shard.Move.copyIdOf(move.ticket()) == store.copyId();
        if (isOwnCopy || isHalted) {
            ask(shard, move, isOwnCopy && !(isHalted && askedWitnessesLast));
        }
    }

    private void ask(Shard shard, Shard.Move move, boolean needsWitnesses) {
        Member lastHost = reactor.view().placement().member(move.from());
        if (lastHost != null) {
            askedWitnessesLast = needsWitnesses;
            asking = new ReplicaHandoff(reactor, shard, move.replicaId(), lastHost.address(), answer -> {
                asking = null;
                found = answer;
                onAnswer.accept(
                        lastHost.address(),
                        answer == null ? null : answer.state().applied());
            });
            asking.start(needsWitnesses);
        }
    }

    boolean isAsking() {
        return asking != null;
    }

    boolean hasAnswer() {
        return found != null;
    }

    /** Gives the answer, if there is one, to the replica in its assignment. */
    void endow(Voter voter) {
        if (found != null) {
            Worth witnessed = isFirstRun && found.isCertain() ? Worth.ALL_PROMISES : Worth.A_RESTART;
            voter.inherit(found.state(), found.isWitnessed() ? witnessed : Worth.ENTRIES);
            found = null;
        }
    }

    void stop() {
        if (asking != null) {
            asking.stop();
        }
        asking = null;
        found = null;
        isFirstRun = false;
    }
}
