package pay.tessaly.cluster.route;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;

/** How a call to a shard ended. */
public sealed interface Answer extends Encodable {

    String AT_CAPACITY = "the cluster is at its capacity";

    /** The gateway's next answers may end it, so it is worth asking again at once. */
    String PACE_NOT_SHOWN = "the card gateway has yet to show how many such calls it takes";

    record Ok(byte[] bytes) implements Answer {
        public Decoder body() {
            return new Decoder(bytes);
        }
    }

    /** The call changed nothing and never will. */
    record Refused(boolean overloaded, String detail) implements Answer {}

    /** A write that may or may not have been committed. */
    record Unknown() implements Answer {}

    /** Also changed nothing. The router tries elsewhere, so its callers never see this. */
    record NotLeader(int leaderReplicaId) implements Answer {}

    /**
     * Also changed nothing, and is also kept from the router's callers. The id has gone to a child, or if the shard names
     * itself, is changing hands. Since V0_3.
     */
    record Moved(int shard) implements Answer {}

    static Answer ok(Encodable body) {
        return new Ok(body.toBytes());
    }

    static Answer overloaded(String detail) {
        return new Refused(true, detail);
    }

    static Answer unavailable(String detail) {
        return new Refused(false, detail);
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Ok(byte[] bytes) -> out.number(0).bytes(bytes);
            case Refused(boolean overloaded, String detail) ->
                out.number(1).flag(overloaded).text(detail);
            case Unknown() -> out.number(2);
            case NotLeader(int leaderReplicaId) -> out.number(3).number(leaderReplicaId + 1);
            case Moved(int shard) -> out.number(4).number(shard);
        }
    }

    static Answer read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new Ok(in.bytes());
            case 1 -> new Refused(in.flag(), in.text());
            case 2 -> new Unknown();
            case 3 -> new NotLeader(in.count() - 1);
            case 4 -> new Moved(in.count());
            default -> throw MalformedException.unknown("answer", tag);
        };
    }
}
