package pay.tessaly.load;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.workload.Workload;
import picocli.CommandLine.Option;

/** The flags of {@code load} and {@code bench} that change what a workload file says. */
public final class WorkloadOptions {
    @Option(names = "--seed", paramLabel = "N", description = "Replaces the file's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--balancer",
            description = "Clients call any node, as through a load balancer, and not each checkout's owner.")
    private boolean balancer;

    public Workload read(Path file) {
        Workload written = Workload.read(file);
        Workload seeded = seed == null ? written : written.withSeed(seed);
        return balancer ? seeded.behindBalancer() : seeded;
    }
}
