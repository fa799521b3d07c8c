package pay.tessaly.cluster.replica;

import pay.tessaly.base.Archive;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.store.LogPosition;

/**
 * A look inside one loaded replica, to compare it with its peers. It is good only until the reactor's next task.
 *
 * @param leased whether it may call the gateway
 * @param machine the state as of {@code applied}
 */
public record Inspection(
        int term, boolean leading, boolean leased, LogPosition applied, Encodable machine, Archive archive) {}
