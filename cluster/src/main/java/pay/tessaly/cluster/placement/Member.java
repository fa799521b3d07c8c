package pay.tessaly.cluster.placement;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A node of the cluster.
 *
 * @param zone empty if none was given
 * @param roles the kinds of shard that it may host. Any node may host the directory
 */
public record Member(String name, String address, String zone, List<String> roles, int cores, State state)
        implements Encodable {
    public enum State {
        ACTIVE,
        DRAINING,
        /** Drained for good. It is forgotten once it has nothing left and has stopped. */
        REMOVED;

        public static final List<State> ALL = List.of(values());
    }

    public boolean mayHost(String kind) {
        return state == State.ACTIVE && (kind.equals(Shard.DIRECTORY_KIND) || roles.contains(kind));
    }

    public Member with(State newState) {
        return new Member(name, address, zone, roles, cores, newState);
    }

    public Member at(String newAddress) {
        return new Member(name, newAddress, zone, roles, cores, state);
    }

    @Override
    public void write(Encoder out) {
        out.text(name)
                .text(address)
                .text(zone)
                .list(roles, (role, to) -> to.text(role))
                .number(cores)
                .choice(state);
    }

    public static Member read(Decoder in) {
        return new Member(in.text(), in.text(), in.text(), in.list(Decoder::text), in.count(), in.choice(State.ALL));
    }
}
