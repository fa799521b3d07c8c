package pay.tessaly.cluster.host;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The machine under one node. An exception that escapes a task of any loop or executor here must stop the node.
 *
 * @param loops one for each core
 * @param logWriter runs tasks one at a time, and may block
 * @param workers makes further executors of that kind
 */
public record Host(List<Loop> loops, Network network, Disk disk, Executor logWriter, Supplier<Executor> workers) {
    public Host withLogWriter(Executor other) {
        return new Host(loops, network, disk, other, workers);
    }
}
