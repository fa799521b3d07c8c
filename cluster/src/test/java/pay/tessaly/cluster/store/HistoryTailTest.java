package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HistoryTailTest {
    @Test
    void givesTheFilesBytesOrNoneWhileTheRateOfWritingChanges() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] file = new byte[1 << 20];
        random.nextBytes(file);
        int end = 100;
        HistoryTail tail = new HistoryTail(end);
        int hits = 0;
        for (int step = 0; end < file.length - 5000; step++) {
            int length = 1 + random.nextInt(step / 100 % 2 == 0 ? 40 : 4000);
            tail.add(Arrays.copyOfRange(file, end, end + length + 7), length);
            end += length;
            int from = random.nextInt(Math.max(0, end - 10 * length), end);
            int to = 1 + random.nextInt(from, end);
            byte[] found = tail.read(from, to - from);
            if (found != null) {
                assertThat(found).isEqualTo(Arrays.copyOfRange(file, from, to));
                hits++;
            }
            if (step % 10 == 0) {
                tail.resize();
            }
        }
        assertThat(hits).isGreaterThan(500);
    }

    @Test
    void keepsNothingOnceNobodyReads() {
        HistoryTail tail = new HistoryTail(0);
        for (int period = 0; period < 2; period++) {
            tail.add(new byte[100], 100);
            assertThat(tail.read(100L * period, 1) != null).isEqualTo(period > 0);
            tail.resize();
        }
        tail.add(new byte[100], 100);
        tail.resize();
        assertThat(tail.read(299, 1)).isNull();
    }
}
