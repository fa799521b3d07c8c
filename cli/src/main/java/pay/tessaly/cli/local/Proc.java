package pay.tessaly.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads Linux's /proc. A process can end at any moment, so what is missing reads as empty. */
public final class Proc {
    private static final int LOCAL_ADDRESS_COLUMN = 1;
    private static final int REMOTE_ADDRESS_COLUMN = 2;
    private static final int INODE_COLUMN = 9;

    private Proc() {}

    public static long residentBytes(long pid) {
        return status(pid, "VmRSS")
                .map(kibibytes -> Long.parseLong(kibibytes.replace(" kB", "")) * 1024)
                .orElse(0L);
    }

    public static long cpuNanos(ProcessHandle process) {
        return process.info().totalCpuDuration().map(cpu -> cpu.toNanos()).orElse(0L);
    }

    /** The ids of the threads whose names contain this. */
    public static List<Long> threadsNamed(long pid, String part) {
        return list("/proc/" + pid + "/task")
                .filter(thread ->
                        field(thread.resolve("status"), "Name").orElse("").contains(part))
                .map(thread -> Long.valueOf(String.valueOf(thread.getFileName())))
                .toList();
    }

    /** By all processes of this network namespace. */
    public static long segmentsSent() {
        List<List<String>> table = lines(Path.of("/proc/net/snmp")).stream()
                .filter(line -> line.startsWith("Tcp:"))
                .map(line -> List.of(line.split(" ", -1)))
                .toList();
        return Long.parseLong(table.getLast().get(table.getFirst().indexOf("OutSegs")));
    }

    static Optional<String> status(long pid, String field) {
        return field(Path.of("/proc/" + pid + "/status"), field);
    }

    /** Whether no thread can run. A thread inside a write or an fsync stops only when that call returns. */
    static boolean isFrozen(long pid) {
        return list("/proc/" + pid + "/task")
                .flatMap(thread -> field(thread.resolve("status"), "State").stream())
                .allMatch(state -> state.startsWith("T") || state.startsWith("Z"));
    }

    /** The name of the local TCP socket between two ports, as it appears among its owner's open files. */
    static Optional<String> socketName(int localPort, int remotePort) {
        String local = ":%04X".formatted(localPort);
        String remote = ":%04X".formatted(remotePort);
        return Stream.of("/proc/net/tcp6", "/proc/net/tcp")
                .flatMap(table -> lines(Path.of(table)).stream())
                .filter(line -> line.contains(local))
                .map(line -> line.strip().split("\\s+"))
                .filter(row -> row[LOCAL_ADDRESS_COLUMN].endsWith(local) && row[REMOTE_ADDRESS_COLUMN].endsWith(remote))
                .map(row -> "socket:[" + row[INODE_COLUMN] + "]")
                .findFirst();
    }

    static boolean hasOpen(long pid, String fileName) {
        return list("/proc/" + pid + "/fd").anyMatch(descriptor -> linksTo(descriptor, fileName));
    }

    private static boolean linksTo(Path link, String target) {
        try {
            return Files.readSymbolicLink(link).toString().equals(target);
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }

    private static Optional<String> field(Path file, String name) {
        return lines(file).stream()
                .filter(line -> line.startsWith(name + ":"))
                .map(line -> line.substring(name.length() + 1).strip())
                .findFirst();
    }

    private static Stream<Path> list(String folder) {
        return Stream.ofNullable(new File(folder).listFiles())
                .flatMap(Stream::of)
                .map(File::toPath);
    }

    private static List<String> lines(Path file) {
        try {
            return Files.readAllLines(file, ISO_8859_1);
        } catch (IOException endedMeanwhile) {
            return List.of();
        }
    }
}
