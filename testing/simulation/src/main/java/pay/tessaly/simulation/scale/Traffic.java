package pay.tessaly.simulation.scale;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.World;

/** What each machine has sent and received since it was made. A world has one at a time. */
public final class Traffic {
    public static final class Counts {
        private final Set<Machine> peers = new HashSet<>();
        private long packetsIn;
        private long bytes;

        public long packetsIn() {
            return packetsIn;
        }

        /** In both directions. */
        public long bytes() {
            return bytes;
        }

        /** The machines that it has sent to. */
        public long peers() {
            return peers.size();
        }
    }

    private final Map<Machine, Counts> byMachine = new HashMap<>();

    public Traffic(World world) {
        world.wires().watch((from, to, size) -> {
            of(from).peers.add(to);
            of(from).bytes += size;
            of(to).bytes += size;
            of(to).packetsIn++;
        });
    }

    public Counts of(Machine machine) {
        return byMachine.computeIfAbsent(machine, _ -> new Counts());
    }

    public long mean(ToLongFunction<Counts> count) {
        return each(count).sum() / byMachine.size();
    }

    /** @param rank 0 for the largest */
    public long largest(int rank, ToLongFunction<Counts> count) {
        return each(count).sorted().toArray()[byMachine.size() - 1 - rank];
    }

    private LongStream each(ToLongFunction<Counts> count) {
        return byMachine.values().stream().mapToLong(count);
    }
}
