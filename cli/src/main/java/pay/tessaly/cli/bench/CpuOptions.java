package pay.tessaly.cli.bench;

import java.util.Collections;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.CpuSet;
import picocli.CommandLine.Option;

/** Which CPUs the nodes get, and which are left for the gateway and the load generator. */
final class CpuOptions {
    @Option(
            names = "--server-cpus",
            paramLabel = "CPUS",
            description = "CPUs such as 0-11, split evenly between the nodes.")
    private @Nullable CpuSet serverCpus;

    @Option(
            names = "--tool-cpus",
            paramLabel = "CPUS",
            description = "CPUs for the gateway and the load generator. Default: all the others.")
    private @Nullable CpuSet toolCpus;

    /** Moves this process off the nodes' CPUs, and returns those, or null if nothing is to be pinned. */
    @Nullable
    CpuSet pinTools() {
        CpuSet allowed = CpuSet.allowed();
        CpuSet servers = serverCpus;
        CpuSet tools = toolCpus;
        if (servers == null) {
            if (tools == null) {
                return null;
            }
            servers = allowed.without(tools);
        }
        if (tools == null) {
            tools = allowed.without(servers);
        }
        if (servers.size() == 0 || tools.size() == 0) {
            throw new CommandFailure("the nodes and the tools each need CPUs of their own, out of " + allowed);
        }
        if (!Collections.disjoint(servers.cpus(), tools.cpus())) {
            throw CommandFailure.misuse("--server-cpus and --tool-cpus overlap");
        }
        servers.requireUsable();
        tools.requireUsable();
        tools.pinThisProcess();
        return servers;
    }
}
