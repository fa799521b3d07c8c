package pay.tessaly.cluster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.Decoder;

class LineageTest {
    /** Each word is an entry: its term, then its commands, if any. */
    private static Lineage of(String log) {
        Lineage lineage = Lineage.EMPTY;
        LogPosition last = LogPosition.EMPTY;
        for (String entry : log.split(" ", -1)) {
            LogPosition next = new LogPosition(entry.charAt(0) - '0', last.index() + 1);
            lineage = lineage.after(last, new LogItem(next, entry.substring(1).getBytes(UTF_8)));
            last = next;
        }
        return Lineage.read(new Decoder(lineage.endingAt(last).toBytes()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            the same              | 1 1a 2 2b    | 1 1a 2 2b       | false
            an old disk           | 1 1a         | 1 1a 1b 3 3c 4  | false
            one began a term      | 1 1a 1b      | 1 1a 2          | true
            each began another    | 1 1a 2 2b    | 1 1a 3 3b       | true
            each began that term  | 1 1a 2 2b 2x | 1 1a 2 2c 2x    | true
            one had no commands   | 1 1a 2 2     | 1 1a 2 2c       | true
            far apart since       | 1 1a 2 2b    | 1 1a 1b 1c 1d 5 | true
            """)
    void logsConflictOnlyIfTheyForked(String story, String one, String other, boolean forked) {
        assertThat(of(one).conflictsWith(of(other).recent())).as(story).isEqualTo(forked);
        assertThat(of(other).conflictsWith(of(one).recent())).as(story).isEqualTo(forked);
    }

    /** Stored files depend on it. */
    @Test
    void aSaltNeverChanges() {
        assertThat(Frames.salt(Logs.OWNER.historyId(1), 100)).isEqualTo(0xED9258CC);
    }
}
