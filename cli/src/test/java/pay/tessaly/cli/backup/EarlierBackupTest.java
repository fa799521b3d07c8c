package pay.tessaly.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.engine.shard.ShardKinds;

class EarlierBackupTest {
    private static final String SEGMENT = "shards/1/segments/14-99-0123456789abcdef-1";

    @TempDir
    Path first;

    @TempDir
    Path second;

    @BeforeEach
    void writeTheFirst() throws IOException {
        Files.createDirectories(first.resolve(SEGMENT).getParent());
        Files.writeString(first.resolve(SEGMENT), "records");
        List<Member> members = IntStream.range(0, 3)
                .mapToObj(each -> new Member("n" + each, "h:" + (each + 1), "", ShardKinds.ALL, 1, Member.State.ACTIVE))
                .toList();
        Placement placement = new Founding(
                        3, new Founding.Replicas(3, 3), List.of(new Founding.Kind(ShardKinds.LEDGER, 1, 0)))
                .place(1, members);
        Encoder manifest = new Encoder();
        new Manifest(1, placement, List.of()).write(manifest);
        manifest.list(BackupFile.allIn(first, Map.of()), BackupFile::write);
        Format.BACKUP.write(Backup.create(first), Backup.MANIFEST, manifest);
    }

    @Test
    void anIntactSegmentIsSharedAndOutlastsTheFirstBackup() throws IOException {
        EarlierBackup earlier = EarlierBackup.in(first);

        assertThat(earlier.take(SEGMENT, second)).isTrue();
        assertThat(Files.isSameFile(first.resolve(SEGMENT), second.resolve(SEGMENT)))
                .isTrue();
        Files.delete(first.resolve(SEGMENT));
        assertThat(second.resolve(SEGMENT)).hasContent("records");
        assertThat(BackupFile.allIn(second, earlier.taken())).isEqualTo(BackupFile.allIn(second, Map.of()));
    }

    @Test
    void aDamagedOrMissingSegmentIsNotTaken() throws IOException {
        EarlierBackup earlier = EarlierBackup.in(first);

        Files.writeString(first.resolve(SEGMENT), "recorbs");
        assertThat(earlier.take(SEGMENT, second)).isFalse();
        Files.delete(first.resolve(SEGMENT));
        assertThat(earlier.take(SEGMENT, second)).isFalse();
        assertThat(earlier.take("shards/1/segments/another", second)).isFalse();
        assertThat(second).isEmptyDirectory();
    }
}
