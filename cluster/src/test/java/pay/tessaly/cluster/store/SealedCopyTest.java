package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Pieces;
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
        final List<SegmentId> whole = new ArrayList<>();
        final byte[] history;
        int calls;
        long firstFetched = Long.MAX_VALUE;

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
                whole.add(sealed.id());
                from = sealed.id().to();
            }
        }

        private void count() {
            assertThat(++calls).as("the backup ends").isLessThan(MAX_CALLS);
        }

        @Override
        public byte[] recordsFrom(long position) {
            count();
            firstFetched = Math.min(firstFetched, position);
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

        @Override
        public Optional<SegmentId> unsealedFrom(long position) {
            count();
            return whole.stream().filter(id -> id.from() == position).findFirst();
        }
    }

    @Test
    void aLaterBackupFetchesNoUnsealedRecordsThatTheEarlierOneHas() {
        Replica replica = new Replica(new SplittableRandom(1));
        replica.files.clear();
        long earlierEnd = replica.whole.get(2).to();
        FileDisk earlier = new FileDisk(folder.resolve("earlier"));
        FileDisk later = new FileDisk(folder.resolve("later"));
        backUp(replica, earlier, 1, earlierEnd, _ -> false);
        replica.firstFetched = Long.MAX_VALUE;

        backUp(replica, later, 1, replica.history.length, name -> {
            Optional<byte[]> file = Optional.ofNullable(earlier.read(name));
            file.ifPresent(bytes -> later.replace(name, bytes));
            return file.isPresent();
        });

        assertThat(replica.firstFetched).isEqualTo(earlierEnd);
        assertHas(replica, later, 1, replica.history.length);
    }

    /** The replica goes on sealing during a long backup, so its last segment may begin before the backup's end and go beyond it. */
    @Test
    void aBackupEndsWithExactlyItsRecordsWhateverTheReplicaHasSealed() {
        FileDisk disk = new FileDisk(folder);
        for (int shard = 1; shard <= 60; shard++) {
            SplittableRandom random = new SplittableRandom(shard);
            Replica replica = new Replica(random);
            long end = replica.ends.get(random.nextInt(replica.ends.size()));

            backUp(replica, disk, shard, end, _ -> false);

            assertHas(replica, disk, shard, end);
        }
    }

    private static void backUp(Replica replica, FileDisk disk, int shard, long end, Predicate<String> takeEarlier) {
        new SealedCopy(new ShardFiles(disk, shard), replica, LOG_SEGMENT_BYTES, takeEarlier)
                .write(
                        Pieces.of(new byte[] {1}),
                        end,
                        tasks -> tasks.toList().reversed().forEach(Runnable::run));
    }

    private static void assertHas(Replica replica, FileDisk disk, int shard, long end) {
        HistoryFile copy =
                new HistoryFile(disk, Storage.folderOf(shard), HistoryChecksums.offline(shard), new DamageCounts());
        assertThat(copy.segments().end()).isEqualTo(end);
        assertThat(copy.records(HistoryFile.START, end, (int) end))
                .isEqualTo(Arrays.copyOfRange(replica.history, (int) HistoryFile.START, (int) end));
        copy.close();
    }
}
