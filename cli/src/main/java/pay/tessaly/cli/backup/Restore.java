package pay.tessaly.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import pay.tessaly.api.backup.RestoredSettings;
import pay.tessaly.base.Decoder;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Folders;
import pay.tessaly.cluster.directory.Refounding;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.io.PeerNetwork;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.cluster.store.ShardFiles;
import pay.tessaly.cluster.store.Snapshot;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.engine.shard.ShardKinds;

/** Makes the data folders of a new cluster from a backup. It needs no running node. */
public final class Restore {
    private final Disk backup;
    private final Manifest manifest;

    public Restore(Path folder) throws IOException {
        if (!Files.exists(folder.resolve(Backup.MANIFEST))) {
            throw new CommandFailure(folder + " is not a backup, or the backup didn't finish");
        }
        backup = FileDisk.readOnly(folder);
        Decoder saved = Format.BACKUP.read(backup, Backup.MANIFEST);
        if (saved == null) {
            throw new CommandFailure("the backup's manifest is damaged");
        }
        manifest = Manifest.read(saved);
        // A manifest of release 0.2 lists no files, and is held to its images and the lengths of its histories alone.
        for (BackupFile file : saved.remaining() > 0 ? saved.list(BackupFile::read) : List.<BackupFile>of()) {
            file.requireIn(folder);
        }
        manifest.parts().forEach(this::requireOwnImage);
    }

    private void requireOwnImage(Manifest.Part part) {
        Snapshot saved = new ShardFiles(backup, part.shard()).snapshot();
        if (saved.historyEnd() != part.taken().historyEnd() || !part.taken().describes(saved.image())) {
            throw new CommandFailure(
                    "the checkpoint of shard " + part.shard() + " is from another backup than the manifest");
        }
    }

    public Manifest manifest() {
        return manifest;
    }

    /** @param addresses the new nodes by name; if there are none, the old nodes' names and addresses are used */
    public Placement into(Path folder, Map<String, String> addresses) throws IOException {
        Backup.requireNew(folder);
        List<Member> members = addresses.isEmpty()
                ? manifest.placement().members().stream()
                        .filter(member -> member.state() == Member.State.ACTIVE)
                        .toList()
                : addresses.entrySet().stream()
                        .map(node -> member(node.getKey(), node.getValue()))
                        .toList();
        long clusterId = new SecureRandom().nextLong(1, Long.MAX_VALUE >> 12);
        Refounding refounding = new Refounding(manifest.placement(), clusterId, members, RestoredSettings.of(manifest));
        // Renamed at the end, so that no node is ever started from half of a restore.
        Path draft = folder.toAbsolutePath()
                .normalize()
                .resolveSibling(folder.toAbsolutePath().normalize().getFileName() + ".partial");
        Backup.requireNew(draft);
        try {
            for (Member member : members) {
                refounding.prepare(member.name(), backup, Backup.create(draft.resolve(member.name())));
            }
            Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            if (Files.exists(draft)) {
                Folders.delete(draft);
            }
        }
        return refounding.placement();
    }

    /** The node reports its real zone, roles and cores when it starts, and the directory then moves shards to suit. */
    private static Member member(String name, String address) {
        if (!Ids.isValid(name)) {
            throw CommandFailure.misuse("a node's name is 1 to 64 characters of A-Za-z0-9_.-, not " + name);
        }
        PeerNetwork.parse(address);
        return new Member(name, address, "", ShardKinds.ALL, 1, Member.State.ACTIVE);
    }
}
