package pay.tessaly.simulation.script;

import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;

/**
 * A letter between two replicas, on its way.
 *
 * @param arrival delivers it, each time that it is run
 */
record PeerLetter(Machine from, Machine to, Kind kind, Runnable arrival) {
    /** Raft's messages in the order of their tags, then the restart rule's. */
    enum Kind {
        APPEND,
        APPENDED,
        NOT_APPENDED,
        SNAPSHOT,
        PRE_VOTE,
        PRE_VOTED,
        VOTE,
        VOTED,
        TAKE_OVER,
        PROBE,
        REPORT;

        static Kind read(Decoder body) {
            int slotsAndEpochs = 2 + Shard.SLOTS;
            for (int skipped = 0; skipped < slotsAndEpochs; skipped++) {
                body.count();
            }
            int type = body.count();
            if (type > 0) {
                return type == 1 ? PROBE : REPORT;
            }
            int _ = body.count();
            return values()[body.count()];
        }
    }

    boolean isRaft() {
        return kind != Kind.PROBE && kind != Kind.REPORT;
    }

    boolean involves(Machine machine) {
        return from == machine || to == machine;
    }

    boolean isBetween(Machine one, Machine other) {
        return involves(one) && involves(other);
    }

    boolean is(Kind wanted, Machine sender, Machine receiver) {
        return kind == wanted && from == sender && to == receiver;
    }
}
