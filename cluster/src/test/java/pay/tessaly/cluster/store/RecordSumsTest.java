package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordSumsTest {
    private static final int RECORDS = 20_000;

    private final Random random = new Random(1);
    private final long[] ends = new long[RECORDS];

    RecordSumsTest() {
        ends[0] = Records.START;
        for (int record = 1; record < RECORDS; record++) {
            // Some end on a grain, and some span several.
            long toGrain = RecordSums.GRAIN_BYTES - ends[record - 1] % RecordSums.GRAIN_BYTES;
            int kind = random.nextInt(10);
            ends[record] = ends[record - 1] + (kind == 0 ? toGrain : 1 + random.nextInt(kind == 1 ? 20_000 : 300));
        }
    }

    @Test
    void replicasOfOneHistoryNeverContradictEachOther() {
        assertThat(ends[RECORDS - 1]).isGreaterThan((long) RecordSums.GRAIN_BYTES * RecordSums.KEPT_GRAINS);
        for (int trial = 0; trial < 500; trial++) {
            int last = random.nextInt(RECORDS);
            int othersLast = random.nextBoolean() ? last : random.nextInt(RECORDS);
            RecordSums one = sums(random.nextInt(last + 1), last, 0);
            RecordSums other = sums(random.nextInt(othersLast + 1), othersLast, 0);

            assertThat(one.since(ends[random.nextInt(last + 1)])).noneMatch(other::contradicts);
        }
    }

    @Test
    void oneOtherRecordShowsToAReplicaThatIsFurtherOrAsFar() {
        for (int wrong = 1000; wrong < 1100; wrong++) {
            List<RecordSums.Sum> atOnce = sums(7, wrong, wrong).since(ends[wrong - 1]);
            List<RecordSums.Sum> later = sums(7, wrong + 200, wrong).since(ends[wrong - 1]);

            assertThat(atOnce).anyMatch(sums(300, wrong, 0)::contradicts);
            assertThat(later).anyMatch(sums(300, wrong + 900, 0)::contradicts);
        }
    }

    /** Of a replica that started after one record, and has written up to another. */
    private RecordSums sums(int after, int last, int wrong) {
        RecordSums sums = new RecordSums(ends[after]);
        for (int record = after + 1; record <= last; record++) {
            sums.add(record == wrong ? -record : record, ends[record]);
        }
        return sums;
    }
}
