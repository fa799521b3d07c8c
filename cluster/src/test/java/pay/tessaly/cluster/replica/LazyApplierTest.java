package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;

class LazyApplierTest {
    private final List<Integer> applied = new ArrayList<>();
    private final List<BooleanSupplier> chores = new ArrayList<>();
    private final LazyApplier applier = new LazyApplier(new Recorder(), true, 16 << 20, chores::add);

    private final class Recorder implements StateMachine {
        @Override
        public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
            applied.add(command.count());
        }

        @Override
        public void load(Decoder image) {}

        @Override
        public void write(Encoder out) {}

        @Override
        public LeaderRole lead(Leader leader) {
            throw new UnsupportedOperationException();
        }
    }

    private void commitKilobytes(int count) {
        for (int number = 0; number < count; number++) {
            var batch = new Batch(0, new Encoder());
            batch.add(new Encoder().number(number).bytes(new byte[1024]), null);
            applier.add(batch.seal(1));
        }
    }

    @Test
    void appliesInOrderAndInShortStepsWhenThereIsTime() {
        commitKilobytes(200);
        assertThat(applied).isEmpty();
        assertThat(chores).hasSize(1);

        int steps = 1;
        while (chores.getFirst().getAsBoolean()) {
            steps++;
        }

        assertThat(steps).isEqualTo(25);
        assertThat(applied).isEqualTo(IntStream.range(0, 200).boxed().toList());
    }

    @Test
    void appliesWhatHasWaitedForFiveTicks() {
        commitKilobytes(1);
        IntStream.range(0, 4).forEach(_ -> applier.tick());
        assertThat(applied).isEmpty();

        applier.tick();

        assertThat(applied).hasSize(1);
    }

    @Test
    void aTickLeavesFreshBatchesAloneThoughSomeHaveAlwaysWaited() {
        commitKilobytes(100);
        for (int tick = 0; tick < 20; tick++) {
            commitKilobytes(80);
            IntStream.range(0, 10).forEach(_ -> chores.getFirst().getAsBoolean());
            int before = applied.size();

            applier.tick();

            assertThat(applied).hasSize(before);
        }
    }

    @Test
    void lagsOnlySoFarWithoutSpareTime() {
        commitKilobytes(2000);
        assertThat(applied).hasSizeGreaterThan(2000 - 384);

        applier.current();

        assertThat(chores.getFirst().getAsBoolean()).isFalse();
        assertThat(applied).isEqualTo(IntStream.range(0, 2000).boxed().toList());
    }
}
