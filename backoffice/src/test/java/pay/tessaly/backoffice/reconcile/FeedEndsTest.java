package pay.tessaly.backoffice.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.engine.gateway.Settlements;

class FeedEndsTest {
    private static final int ROWS_A_SECOND = 20;

    /** How far the pages that have been read are behind the feed's end. */
    private static final int LAG_IN_REQUESTS = 3;

    private final SteppedLoop loop = new SteppedLoop();
    private long rows = 8000;
    private long rowsARequest;
    private int requests;

    private final FeedEnds ends = new FeedEnds(
            new Settlements() {
                @Override
                public void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
                    throw new UnsupportedOperationException();
                }

                @Override
                public void probe(long seq, Consumer<Boolean> then, Consumer<String> failed) {
                    requests++;
                    ends.noteRow(rows - LAG_IN_REQUESTS * rowsARequest);
                    rows += rowsARequest;
                    then.accept(seq <= rows);
                }
            },
            loop);

    /** After a restart, a connector's log catches up in one burst, and only held-up requests add rows then. */
    @Test
    void aFeedThatSlowsAfterABurstShowsItsEndInTheNextRound() {
        ends.probeAfter(rows, rows);
        long read = rows += 100;
        rows += 17_000;
        ends.probeAfter(read, 100);
        long burstMs = loop.nowMs();
        for (long newRows : new long[] {17_000, 28}) {
            loop.nowMs += 1000;
            read = rows;
            ends.probeAfter(read, newRows);
            rows += 28;
        }

        assertThat(ends.probedMs(read)).isGreaterThan(burstMs);
    }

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

    @Test
    void aNewReaderOvertakesTheFeedOfASaleInAFewRequests() {
        rows = 4_000_000;
        rowsARequest = 15_000;

        ends.probeAfter(rows - LAG_IN_REQUESTS * rowsARequest, 5000);

        assertThat(requests).isLessThan(10);
        assertThat(ends.probedMs(rows)).isNotEqualTo(Matching.NEVER);
    }
}
