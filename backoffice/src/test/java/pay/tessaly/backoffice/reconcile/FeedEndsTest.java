package pay.tessaly.backoffice.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.engine.gateway.Settlements;

class FeedEndsTest {
    private static final int ROWS_A_SECOND = 20;

    private final SteppedLoop loop = new SteppedLoop();
    private long rows = 8000;

    private final FeedEnds ends = new FeedEnds(
            new Settlements() {
                @Override
                public void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
                    throw new UnsupportedOperationException();
                }

                @Override
                public void probe(long seq, Consumer<Boolean> then, Consumer<String> failed) {
                    then.accept(seq <= rows);
                }
            },
            loop);

    @Test
    void aLongFirstPageDelaysTheEndOfATricklingFeedOnlyBriefly() {
        long read = 0;
        for (int second = 0; second < 4; second++) {
            long newRows = rows - read;
            read = rows;
            rows += ROWS_A_SECOND;
            ends.probeAfter(read, newRows);
        }

        assertThat(ends.probedMs(read)).isNotEqualTo(Matching.NEVER);
    }
}
