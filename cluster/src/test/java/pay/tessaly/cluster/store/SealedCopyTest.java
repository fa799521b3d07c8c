package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.io.FileDisk;

class SealedCopyTest {
    private static final int LOG_SEGMENT_BYTES = 4096;
    private static final int MAX_CALLS = 200;

    @TempDir
    Path folder;

    /** A replica that has sealed some stretches, of which some are damaged. It gives short lists and pieces. */
    private static final class Replica implements SealedCopy.Source {
        final List<Long> ends = new ArrayList<>();
        final Map<SegmentId, byte[]> files = new LinkedHashMap<>();
        final byte[] history;
        int calls;

        Replica(SplittableRandom random) {
            Encoder all = Format.HISTORY.header();
            while (all.size() < 5000) {
                all.checked(new Encoder().number(1).text("").text("x".repeat(random.nextInt(300))));
                ends.add((long) all.size());
            }
            history = all.toBytes();
            int segmentBytes = SegmentDraft.segmentBytes(LOG_SEGMENT_BYTES);
            for (long from = HistoryFile.START; SegmentDraft.reach(from, segmentBytes) < history.length; ) {
                SegmentDraft draft = new SegmentDraft(from, SegmentDraft.blockBytes(segmentBytes));
                draft.add(history, (int) from, SegmentDraft.reach(from, segmentBytes));
                SegmentDraft.Finished sealed = draft.finish();
                if (random.nextInt(4) > 0) {
                    files.put(
                            sealed.id(), random.nextInt(4) > 0 ? sealed.parts().getFirst() : new byte[0]);
                }
                from = sealed.id().to();
            }
        }

        private void count() {
            assertThat(++calls).as("the backup ends").isLessThan(MAX_CALLS);
        }

        @Override
        public byte[] recordsFrom(long position) {
            count();
            return Arrays.copyOfRange(history, (int) position, Math.min(history.length, (int) position + 700));
        }

        @Override
        public List<SegmentId> segmentsFrom(long position) {
            count();
            return files.keySet().stream()
                    .filter(id -> id.from() >= position)
                    .limit(2)
                    .toList();
        }

        @Override
        public SegmentPiece piece(SegmentId id, int offset) {
            count();
            return SegmentPiece.of(files.get(id), offset, 100);
        }
    }

    /** The replica goes on sealing during a long backup, so its last segment may begin before the backup's end and go beyond it. */
    @Test
    void aBackupEndsWithExactlyItsRecordsWhateverTheReplicaHasSealed() {
        FileDisk disk = new FileDisk(folder);
        for (int shard = 1; shard <= 60; shard++) {
            SplittableRandom random = new SplittableRandom(shard);
            Replica replica = new Replica(random);
            long end = replica.ends.get(random.nextInt(replica.ends.size()));

            new SealedCopy(new ShardFiles(disk, shard), replica, LOG_SEGMENT_BYTES, _ -> false)
                    .write(
                            new byte[] {1},
                            end,
                            tasks -> tasks.toList().reversed().forEach(Runnable::run));

            HistoryFile copy =
                    new HistoryFile(disk, Storage.folderOf(shard), HistoryChecksums.offline(shard), new DamageCounts());
            assertThat(copy.segments().end()).isEqualTo(end);
            assertThat(copy.records(HistoryFile.START, end, (int) end))
                    .isEqualTo(Arrays.copyOfRange(replica.history, (int) HistoryFile.START, (int) end));
            copy.close();
        }
    }
}
