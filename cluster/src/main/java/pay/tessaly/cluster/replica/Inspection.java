package pay.tessaly.cluster.replica;

import pay.tessaly.base.Archive;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.store.LogPosition;

/**
 * A look inside one loaded replica, to compare it with its peers. It is good only until the lane's next task.
 *
 * @param machine the state as of {@code applied}
 */
public record Inspection(int term, boolean leading, LogPosition applied, Encodable machine, Archive archive) {}
