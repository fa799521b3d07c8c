package pay.tessaly.cluster.host;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The machine under one node. An exception that escapes a task of any loop or executor here must stop the node.
 *
 * @param loops as {@link ReactorRoles} has them
 * @param logWriter runs tasks one at a time, and may block
 * @param workers makes further executors of that kind
 * @param background makes executors for computing that nobody waits for. Each has a thread of its own, which yields to the loops
 * @param archives gives the store at an address, without I/O, or throws {@link IllegalArgumentException} if it is none.
 *     That store compresses and encrypts its objects.
 */
public record Host(
        List<Loop> loops,
        Network network,
        Disk disk,
        Executor logWriter,
        Supplier<Executor> workers,
        Supplier<Executor> background,
        Function<String, ObjectStore> archives) {
    public Host withLogWriter(Executor other) {
        return new Host(loops, network, disk, other, workers, background, archives);
    }
}
