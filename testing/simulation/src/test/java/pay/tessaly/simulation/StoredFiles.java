package pay.tessaly.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Files that a release wrote, as a zip file among the tests' resources keeps them. */
public final class StoredFiles {
    private final Map<String, byte[]> files = new TreeMap<>();

    public static List<Path> releasesIn(Path folder) throws IOException {
        try (Stream<Path> zips = Files.list(folder)) {
            return zips.sorted().toList();
        }
    }

    public static StoredFiles read(Path release) throws IOException {
        StoredFiles stored = new StoredFiles();
        try (var zip = new ZipInputStream(Files.newInputStream(release))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory()) {
                    stored.files.put(entry.getName(), zip.readAllBytes());
                }
            }
        }
        return stored;
    }

    /** The system property {@code release} names the file. */
    public void writeInto(Path folder) throws IOException {
        Path release = folder.resolve(System.getProperty("release") + ".zip");
        try (var zip = new ZipOutputStream(Files.newOutputStream(release))) {
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                zip.putNextEntry(new ZipEntry(file.getKey()));
                zip.write(file.getValue());
            }
        }
    }

    public void add(String folder, Map<String, byte[]> contents) {
        contents.forEach((name, content) -> files.put(folder + '/' + name, content));
    }

    /** @param names of the disk's files and folders */
    public void add(String folder, Disk disk, String... names) {
        for (String name : names) {
            disk.list(name).forEach(child -> add(folder, disk, name + '/' + child));
            byte[] content = disk.read(name);
            if (content != null) {
                files.put(folder + '/' + name, content);
            }
        }
    }

    public void addDataFolders(World world) {
        for (Machine machine : world.machines()) {
            add(machine.name(), machine.disk(), "node", "last-run", "last-time", "log", "log-summary", "shards");
        }
    }

    /** By their names within the folder. */
    public Map<String, byte[]> in(String folder) {
        Map<String, byte[]> found = new TreeMap<>();
        files.forEach((name, content) -> {
            if (name.startsWith(folder + '/')) {
                found.put(name.substring(folder.length() + 1), content);
            }
        });
        return found;
    }

    public MemoryDisk disk(String folder, Timeline time) {
        MemoryDisk disk = MemoryDisk.spare(time);
        in(folder).forEach(disk::replace);
        return disk;
    }

    /** Gives a world that has no machines its first ones. */
    public void startOnDataFolders(World world) {
        for (int node = 0; node < world.shape().nodes(); node++) {
            Machine machine = world.addMachine();
            machine.replaceDisk(disk(machine.name(), world.time()));
        }
        world.machines().forEach(Machine::start);
        Violation.unless(world.time().passUntil(world::isReady, 60_000), "the cluster isn't ready: %s", world);
    }
}
