package pay.tessaly.cluster.placement;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * How one node's copy of a shard is doing.
 *
 * @param reactor the event loop that it lives on, which it keeps while the node runs
 * @param ticket names a copy that has no assignment, for {@link Shard.Move}
 */
public record ReplicaStatus(int shard, State state, int epoch, boolean leading, int reactor, long ticket)
        implements Encodable {
    public enum State {
        LOADING,
        /** It may not vote or store anything until every peer that is in has told it how far their logs go. */
        WAITING_FOR_PEERS,
        /** It and a peer have both lost data, so the shard can't be sure that it has everything. */
        HALTED,
        CATCHING_UP,
        CURRENT,
        /** The first half of a move: it has no assignment yet. */
        COPYING,
        COPIED,
        /** Its assignment has gone to another node. */
        RETIRED,
        /** It may vote, and knows of no leader. Below V0_3 this reads as {@link #CATCHING_UP}. */
        NO_LEADER,
        /** It votes and is up to date, but still fetches old segments. No other copy may go until it has them. Since V0_7. */
        SHORT;

        static final List<State> ALL = List.of(values());
    }

    @Override
    public void write(Encoder out) {
        out.number(shard)
                .choice(state)
                .number(epoch)
                .flag(leading)
                .number(reactor)
                .number(ticket);
    }

    public static ReplicaStatus read(Decoder in) {
        return new ReplicaStatus(in.count(), in.choice(State.ALL), in.count(), in.flag(), in.count(), in.number());
    }
}
