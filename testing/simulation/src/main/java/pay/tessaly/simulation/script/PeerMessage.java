package pay.tessaly.simulation.script;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.simulation.world.Machine;

/**
 * A message between two replicas, on its way.
 *
 * @param arrival delivers it, each time that it is run
 */
record PeerMessage(Machine from, Machine to, Kind kind, List<LogItem> entries, Runnable arrival) {
    private static final int NUMBERS_BEFORE_ENTRIES = 5;

    /** Raft's messages in the order of their tags, then a replica's others. */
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
        RENEWAL,
        VOTED_EARLY,
        PROBE,
        REPORT,
        LEAVING,
        STOPPING,
        MAY_STOP,
        EXCLUDED,
        FLOOR,
        ROLL_CALL,
        PRESENT,
        FORWARD,
        PROBE_VIA,
        IMPAIRED,
        CONTINUITY,
        IN_TOUCH,
        TALLY
    }

    static PeerMessage read(Machine from, Machine to, int replicas, Decoder body, Runnable arrival) {
        if (FeatureLevel.readMark(body).atLeast(FeatureLevel.V0_6)) {
            body.flag();
            skip(replicas, body);
        }
        skip(2 + replicas, body);
        int type = body.count();
        if (type > 0) {
            return new PeerMessage(from, to, Kind.values()[Kind.PROBE.ordinal() + type - 1], List.of(), arrival);
        }
        skip(1, body);
        Kind sent = Kind.values()[body.count()];
        Kind kind = sent == Kind.VOTED_EARLY ? Kind.VOTED : sent;
        return new PeerMessage(from, to, kind, kind == Kind.APPEND ? entries(body) : List.of(), arrival);
    }

    private static List<LogItem> entries(Decoder append) {
        skip(NUMBERS_BEFORE_ENTRIES, append);
        return append.list(LogItem::read);
    }

    boolean carriesMark() {
        return entries.stream().anyMatch(item -> QuorumMark.isMark(item.batch()));
    }

    private static void skip(int numbers, Decoder body) {
        for (int skipped = 0; skipped < numbers; skipped++) {
            body.number();
        }
    }

    boolean isRaft() {
        return kind.compareTo(Kind.PROBE) < 0;
    }

    boolean involves(Machine machine) {
        return from == machine || to == machine;
    }

    boolean isBetween(Machine one, Machine other) {
        return involves(one) && involves(other);
    }

    boolean isAmong(Machine... machines) {
        return List.of(machines).containsAll(List.of(from, to));
    }

    boolean is(Kind wanted, Machine sender, Machine receiver) {
        return kind == wanted && from == sender && to == receiver;
    }
}
