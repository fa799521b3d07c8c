package pay.tessaly.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.io.FileDisk;

class HistoryTest {
    private final List<Long> positions = new ArrayList<>();

    @TempDir
    Path folder;

    private HistoryFile stored;
    private History history;

    /** Each value holds what looks like a whole record, as a client's text might. */
    @BeforeEach
    void write() {
        stored = new HistoryFile(new FileDisk(folder), "shard", HistoryFile.START);
        history = new History(stored, new Jobs(Runnable::run, Runnable::run, _ -> {}), HistoryFile.START);
        for (int number = 0; number < 5; number++) {
            positions.add(history.append(
                    1,
                    "key" + number,
                    out -> out.checked(new Encoder().number(1).text("")).text("rest")));
        }
        history.flush();
    }

    @AfterEach
    void close() {
        stored.close();
    }

    @Test
    void noPositionInsideARecordIsTakenForDamage() {
        for (long position = 1; position < history.end() + 5; position++) {
            assertThat(history.scan(position, _ -> true))
                    .as("from %d", position)
                    .isEqualTo(positions.contains(position) || position == history.end());
        }
    }

    @Test
    void aDamagedRecordIsNeverServedOrTakenForAWrongPosition() {
        stored.file.write(positions.get(2) + 8, new byte[] {'?'}, 1);

        assertThat(history.find("key1").position()).isEqualTo(positions.get(1));
        assertThatThrownBy(() -> history.find("key2")).isInstanceOf(CorruptException.class);
        assertThatThrownBy(() -> history.scan(0, _ -> true)).isInstanceOf(CorruptException.class);
        assertThatThrownBy(() -> history.scan(positions.get(2), _ -> true)).isInstanceOf(CorruptException.class);
    }
}
