package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.Logs;
import pay.tessaly.cluster.store.ShardLog;

class HandoffStateTest {
    private static final int TERM = 9;
    private static final int EPOCH = 4;

    /** A log is written as its entries' terms: those applied, a slash, and the rest. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the heir has applied as much,       11/23, 11/,    true,  23",
        "the heir has applied more,          11/23, 112/,   true,  3",
        "the heir is past the log's end,     11/2,  11222/, true,  ''",
        "the log's end was never committed,  11/22, 113/,   true,  ''",
        "the heir lacks an applied entry,    111/2, 11/,    false, ''",
        "the heir has entries of its own,    11/23, 11/1,   false, 1"
    })
    void theHeirGetsEveryEntryThatMayStillCommitOrNothing(
            String why, String oldHost, String newHost, boolean taken, String unapplied, @TempDir Path folder) {
        Disk disk = new FileDisk(folder);
        ShardLog old = log(disk, oldHost);
        old.raiseTerm(TERM);
        old.raiseEpoch(2, EPOCH);
        Encoder bytes = new Encoder();
        requireNonNull(HandoffState.of(0, 1, Claim.UNNUMBERED, 3, old)).write(bytes);
        ShardLog heir = log(disk, newHost);

        assertThat(HandoffState.read(new Decoder(bytes.toBytes())).bequeathTo(heir))
                .as(why)
                .isEqualTo(taken);
        assertThat(unappliedTerms(heir)).isEqualTo(unapplied);
        assertThat(heir.term()).isEqualTo(taken ? TERM : 0);
        assertThat(heir.epoch(2)).isEqualTo(taken ? EPOCH : 0);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the heir has the start of the log,   11/23, 1/12,  123",
        "the heir has another end,            11/33, 11/2,  33",
        "the heir's log goes further,         11/22, 11/3,  3",
        "the heir has applied another entry,  11/33, 112/,  ''"
    })
    void aLateHeirKeepsTheFurtherLog(
            String why, String oldHost, String newHost, String unapplied, @TempDir Path folder) {
        Disk disk = new FileDisk(folder);
        ShardLog heir = log(disk, newHost);

        assertThat(requireNonNull(HandoffState.of(0, 1, Claim.UNNUMBERED, 3, log(disk, oldHost)))
                        .mergeInto(heir))
                .as(why)
                .isTrue();
        assertThat(unappliedTerms(heir)).isEqualTo(unapplied);
    }

    private static String unappliedTerms(ShardLog log) {
        return log.unapplied().stream()
                .map(item -> Integer.toString(item.position().term()))
                .collect(Collectors.joining());
    }

    private static ShardLog log(Disk disk, String terms) {
        ShardLog log = Logs.of(disk, 0);
        terms.replace("/", "")
                .chars()
                .forEach(term -> log.append(
                        new LogItem(new LogPosition(term - '0', log.last().index() + 1), new byte[0])));
        while (log.applied().index() < terms.indexOf('/')) {
            log.applyNext();
        }
        return log;
    }
}
