package pay.tessaly.cluster.route;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;

/** How a call to a shard ended. */
public sealed interface Answer extends Encodable {

    String AT_CAPACITY = "the cluster is at its capacity";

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

    /** Also changed nothing. Room may come at any moment, so the router asks again for a while, and then refuses with this. Since V0_6. */
    record NotYet(String detail) implements Answer {}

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
            case NotYet(String detail) -> out.number(5).text(detail);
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
            case 5 -> new NotYet(in.text());
            default -> throw MalformedException.unknown("answer", tag);
        };
    }
}
