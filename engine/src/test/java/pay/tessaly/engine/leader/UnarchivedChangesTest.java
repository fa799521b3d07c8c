package pay.tessaly.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.statemachine.Gate;

class UnarchivedChangesTest {
    private static final long ARCHIVED = 5;

    private long applied = ARCHIVED;
    private final UnarchivedChanges changes = new UnarchivedChanges(new Gate() {
        @Override
        public long applied() {
            return applied;
        }

        @Override
        public boolean hasPassed(long entry) {
            return entry <= ARCHIVED;
        }

        @Override
        public void whenArchived(long entry, Runnable task) {}

        @Override
        public boolean isBehind() {
            return true;
        }
    });

    /** A chargeback's allocation, a full refund, and a kind that doesn't exist yet. */
    @ParameterizedTest
    @ValueSource(strings = {"c#!dp_1", "c*all", "c~new"})
    void whatIsNoSagaWaitsForTheNewestEntry(String key) {
        applied = 9;
        assertThat(changes.lastEntryOf(key)).isEqualTo(9);
        assertThat(List.of("c", "c/refund")).allMatch(saga -> changes.lastEntryOf(saga) == ARCHIVED);
    }
}
