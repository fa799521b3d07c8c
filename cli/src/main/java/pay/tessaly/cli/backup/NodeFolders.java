package pay.tessaly.cli.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Folders;
import pay.tessaly.cluster.directory.Refounding;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Hosts;

/** The folder that a restore fills, with a data folder for each node of a new cluster. */
final class NodeFolders {
    /** In the folder of an archive's drill, which a later restore may replace. It lists the data folders. */
    private static final String DRILL = "drill's folders";

    private final Path folder;
    private final Map<String, String> addresses;
    private final boolean acceptsThree;
    private final long clusterId = new SecureRandom().nextLong(1, Long.MAX_VALUE >> 12);

    /** @param addresses the new nodes by name; if there are none, the old nodes' names and addresses are used */
    NodeFolders(Path folder, Map<String, String> addresses, boolean acceptsThree) throws IOException {
        this.folder = Files.exists(folder)
                ? folder.toRealPath()
                : folder.toAbsolutePath().normalize();
        this.addresses = addresses;
        this.acceptsThree = acceptsThree;
    }

    long clusterId() {
        return clusterId;
    }

    /** On the same volume, as a rule. */
    Path beside(String suffix) {
        return folder.resolveSibling(folder.getFileName() + suffix);
    }

    /** Throws now what {@link #write} would throw about the folder or the nodes. */
    void check(Placement old) throws IOException {
        requireFree();
        Placement planned = new Refounding(old, clusterId, members(old), Map.of()).placement();
        if (!acceptsThree
                && planned.shards().getLast().replicas()
                        < old.shards().getLast().replicas()) {
            throw CommandFailure.misuse(
                    "the cluster had five replicas of each shard, which need five nodes; name more, or give --three-replicas");
        }
        if (members(old).stream().map(Member::address).distinct().count()
                < members(old).size()) {
            throw CommandFailure.misuse("two nodes have the same address");
        }
        if (Files.isSymbolicLink(folder)) {
            throw new CommandFailure(folder + " is a link to nothing");
        }
        if (Files.exists(folder)) {
            requireReplaceable();
        }
    }

    /** Nothing can be renamed onto a mount point, or into one. */
    private void requireReplaceable() throws IOException {
        Path probe = Files.createTempDirectory(requireNonNull(folder.getParent()), ".probe");
        try {
            Files.delete(Files.move(probe, folder.resolve(probe.getFileName()), StandardCopyOption.ATOMIC_MOVE));
        } catch (AtomicMoveNotSupportedException mounted) {
            throw new CommandFailure(
                    folder + " is a mount point, and can't be replaced; name a new folder inside it", mounted);
        } finally {
            Files.deleteIfExists(probe);
        }
    }

    /** @param draft where they are made, to be renamed at the end, so that no node is ever started from half of a restore */
    Placement write(Placement old, Map<String, String> settings, Disk shards, Path draft) throws IOException {
        requireFree();
        List<Member> members = members(old);
        Refounding refounding = new Refounding(old, clusterId, members, settings);
        Backup.requireNew(draft);
        try {
            for (Member member : members) {
                refounding.prepare(member.name(), shards, Backup.create(draft.resolve(member.name())));
            }
            if (StandbySetting.isDrill(settings)) {
                Files.write(
                        draft.resolve(DRILL), members.stream().map(Member::name).toList());
            }
            for (Path earlier : requireFree()) {
                Folders.delete(earlier);
            }
            Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Folders.delete(draft);
        }
        return refounding.placement();
    }

    /** Returns what an earlier drill left there, with its list last. */
    private List<Path> requireFree() throws IOException {
        Path list = folder.resolve(DRILL);
        if (!Files.exists(list)) {
            Backup.requireNew(folder);
            return List.of();
        }
        List<String> names = Files.readAllLines(list);
        List<Path> inside;
        try (Stream<Path> children = Files.list(folder)) {
            inside = children.filter(child -> !child.equals(list)).toList();
        }
        for (Path child : inside) {
            if (!names.contains(String.valueOf(child.getFileName()))) {
                throw new CommandFailure(child + " isn't from the last drill, so the folder can't be replaced");
            }
            try (FileChannel lock =
                    FileChannel.open(child.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                if (lock.tryLock() == null) {
                    throw new CommandFailure("stop the drill's node that runs on " + child + " first");
                }
            }
        }
        return Stream.concat(inside.stream(), Stream.of(list)).toList();
    }

    private List<Member> members(Placement old) {
        return addresses.isEmpty()
                ? old.members().stream()
                        .filter(member -> member.state() == Member.State.ACTIVE)
                        .toList()
                : addresses.entrySet().stream()
                        .map(node -> member(node.getKey(), node.getValue()))
                        .toList();
    }

    /** The node reports its real zone, roles and cores when it starts, and the directory then moves shards to suit. */
    private static Member member(String name, String address) {
        if (!Ids.isValid(name)) {
            throw CommandFailure.misuse("the node's name " + name + ' ' + Ids.RULE);
        }
        try {
            return new Member(name, Hosts.addressToAscii(address), "", ShardKinds.ALL, 1, Member.State.ACTIVE);
        } catch (IllegalArgumentException wrong) {
            throw CommandFailure.misuse("the address " + address + ' ' + wrong.getMessage());
        }
    }
}
