package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Pieces;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Custody;
import pay.tessaly.cluster.host.VirtualLoop;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.NoHistory;

class LazyApplierTest {
    private final VirtualLoop loop = new VirtualLoop();
    private final ArrayDeque<Runnable> background = new ArrayDeque<>();
    private final Custody custody = new Custody(loop, background::add);
    private final List<Recorder> machines = new ArrayList<>();
    private final LazyApplier applier = new LazyApplier(
            new LazyApplier.Site(new NoHistory(0), Recorder::new, custody, () -> true), Pieces.EMPTY, true, 16 << 20);
    private int committed;
    private int damaged = -1;

    private final class Recorder implements StateMachine {
        final List<Integer> applied = new ArrayList<>();
        final ShardHistory history;

        Recorder(ShardHistory history) {
            this.history = history;
            machines.add(this);
        }

        @Override
        public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
            int number = command.count();
            if (number == damaged) {
                throw CorruptException.inIndex("a run is damaged");
            }
            applied.add(number);
        }

        @Override
        public void load(Decoder image) {
            applied.addAll(image.list(Decoder::count));
        }

        @Override
        public void write(Encoder out) {
            out.list(applied, (number, to) -> to.number(number));
        }

        @Override
        public LeaderRole lead(Leader leader) {
            throw new UnsupportedOperationException();
        }
    }

    private void commitKilobytes(int count) {
        for (int left = count; left > 0; left--) {
            var batch = new Batch(0, new Encoder());
            batch.add(new Encoder().number(committed++).bytes(new byte[1024]), null);
            applier.add(batch.seal(1));
        }
    }

    private void runBackground() {
        while (!background.isEmpty()) {
            background.remove().run();
        }
        loop.pass(1);
    }

    private List<Integer> applied() {
        return machines.getLast().applied;
    }

    private static List<Integer> upTo(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    @Test
    void theBackgroundThreadAppliesInOrderAndTheReactorNothing() {
        for (int round = 0; round < 20; round++) {
            int before = applied().size();
            commitKilobytes(80);
            applier.tick(false);
            assertThat(applied()).hasSize(before);
            runBackground();
        }
        assertThat(applied())
                .hasSizeGreaterThan(committed - 160)
                .isEqualTo(upTo(applied().size()));
        applier.current();
        assertThat(applied()).isEqualTo(upTo(committed));
    }

    @Test
    void aQuietFollowerAppliesWhatHasWaitedForFiveTicksAndWakesNoThread() {
        commitKilobytes(1);
        IntStream.range(0, 4).forEach(_ -> applier.tick(false));
        assertThat(applied()).isEmpty();
        assertThat(applier.lagTicks()).isEqualTo(4);
        applier.tick(false);
        assertThat(applied()).hasSize(1);
        assertThat(background).isEmpty();
    }

    @Test
    void aTickTakesOnlyWhatIsOverdue() {
        for (int tick = 0; tick < 20; tick++) {
            commitKilobytes(80);
            applier.tick(false);
            assertThat(applied()).hasSize(80 * Math.max(0, tick - 3));
        }
    }

    @Test
    void lagsOnlySoFarWhileTheBackgroundThreadIsStarved() {
        commitKilobytes(2000);
        assertThat(applied()).hasSizeGreaterThan(2000 - 768);
        applier.current();
        runBackground();
        assertThat(applied()).isEqualTo(upTo(2000));
    }

    @Test
    void aLoanThatIsReclaimedBeforeItsReturnHasArrivedCountsOnce() {
        commitKilobytes(100);
        background.remove().run();
        applier.current();
        commitKilobytes(100);
        loop.pass(1);
        assertThat(custody.mayLend())
                .as("the old loan's return doesn't end the new one")
                .isFalse();
        applier.current();
        assertThat(applied()).isEqualTo(upTo(200));
    }

    @Test
    void aLargeImageIsLoadedOffTheReactor() {
        Pieces image = Pieces.of(out -> out.list(upTo(500_000), (number, to) -> to.number(number)));
        var large = new LazyApplier(
                new LazyApplier.Site(new NoHistory(0), Recorder::new, custody, () -> true), image, true, 16 << 20);
        assertThat(large.isLoading()).isTrue();
        assertThat(applied()).isEmpty();

        runBackground();

        assertThat(large.isLoading()).isFalse();
        assertThat(applied()).isEqualTo(upTo(500_000));
    }

    @Test
    void anImageIsAsOfItsRequestAndComesBackBeforeAnyLaterBatch() {
        List<List<Integer>> seen = new ArrayList<>();
        commitKilobytes(10);
        applier.take(image -> {
            seen.add(image.decoder().list(Decoder::count));
            seen.add(List.copyOf(applied()));
        });
        commitKilobytes(100);
        assertThat(seen).isEmpty();
        runBackground();
        assertThat(seen).containsExactly(upTo(10), upTo(10));
    }

    /** A default method that it doesn't pass on would silently do nothing on every replica. */
    @Test
    void aMachineReachesEveryMethodOfItsHistory() {
        assertThat(FencedHistory.class.getMethods())
                .noneMatch(method -> method.getDeclaringClass().equals(ShardHistory.class));
    }

    @Test
    void damageThatTheBackgroundThreadMeetsIsThrownOnTheReactor() {
        damaged = 10;
        commitKilobytes(100);
        runBackground();
        commitKilobytes(100);
        assertThat(background).isEmpty();
        assertThatThrownBy(applier::current).isInstanceOf(CorruptException.class);
        assertThat(applied()).isEqualTo(upTo(10));
    }

    @Test
    void aMachineThatHasLedStaysOnTheReactorAndItsCopyGoesOn() {
        commitKilobytes(10);
        applier.toLead();
        commitKilobytes(100);
        assertThat(background).isEmpty();
        IntStream.range(0, 50).forEach(_ -> applier.tick(false));

        commitKilobytes(100);
        assertThat(custody.mayLend()).isFalse();
        machines.getFirst().history.end();
        assertThat(custody.mayLend())
                .as("the old machine's read has reclaimed the history")
                .isTrue();

        commitKilobytes(100);
        runBackground();
        assertThat(applier.current()).isSameAs(machines.get(1));
        assertThat(machines.getFirst().applied).isEqualTo(upTo(110));
        assertThat(applied()).isEqualTo(upTo(310));
    }
}
