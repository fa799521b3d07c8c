package pay.tessaly.money.saga;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.ledger.Desk;

class ParkedSagasTest {
    private record Job(String key, long dueMs, boolean isIdle, boolean isFinal) implements Saga {
        @Override
        public int mostBytes() {
            return 100;
        }

        @Override
        public void forEachOpenCall(Consumer<GatewayCall> action) {}

        @Override
        public boolean mayBePacked() {
            return true;
        }

        @Override
        public boolean isUrgent() {
            return dueMs % 3 == 1;
        }

        @Override
        public void write(Encoder out) {
            out.number(dueMs).flag(isIdle).flag(isFinal);
        }

        static Job read(String key, Decoder in) {
            return new Job(key, in.number(), in.flag(), in.flag());
        }
    }

    private final Desk history = new Desk();
    private boolean keepsUrgentApart;
    private Sagas<Job> sagas = empty();

    private Sagas<Job> empty() {
        Sagas<Job> made = new Sagas<>(history, Stored.CHECKOUT, Job::read);
        made.startParking();
        if (keepsUrgentApart) {
            made.parked().keepUrgentApart();
        }
        return made;
    }

    private void restart() {
        byte[] image = sagas.toBytes();
        sagas = empty();
        sagas.load(new Decoder(image));
        assertThat(sagas.toBytes()).isEqualTo(image);
    }

    @Test
    void idleSagasStayOutOfMemoryAndOfTheImage() {
        for (int number = 0; number < 100 * DeadlineIndex.PAGE_ENTRIES; number++) {
            sagas.add(new Job("j" + number, number, true, false), Effects.NONE);
        }
        assertThat(sagas.openCount()).isZero();
        assertThat(sagas.toBytes()).hasSizeLessThan(1000);
        assertThat(sagas.isOpen("j7")).isTrue();
        sagas.wakeDue(false, Long.MAX_VALUE - 1, 10, _ -> true, Effects.NONE);
        assertThat(sagas.open()).hasSize(10).allMatch(job -> job.dueMs < 10);
    }

    /** Its second record was due first, and may leave the disk from then on. */
    @Test
    void theStaleDeadlineOfASagaThatWasSplitOffReadsNoOtherRecord() {
        sagas.add(new Job("gone", 30, true, false), Effects.NONE);
        long second = history.end();
        sagas.changed(new Job("gone", 12, true, false), Effects.NONE);
        sagas.wakeDue(false, 20, 10, _ -> false, Effects.NONE);
        history.evict(second);
        sagas.wakeDue(false, 40, 10, _ -> false, Effects.NONE);
        assertThat(sagas.parked().nextDueMs(false)).isEqualTo(Long.MAX_VALUE);
    }

    /** Sagas wake, are parked again with any deadline, and end, at random. The second index comes half way. */
    @Test
    void everySagaIsInMemoryByItsDeadlineAndNotBefore() {
        Random random = new Random(1);
        Map<String, Job> model = new HashMap<>();
        for (long nowMs = 0; nowMs < 100_000; nowMs += 1000) {
            for (int change = 0; change < 300; change++) {
                String key = "j" + random.nextInt(10_000);
                Job known = model.get(key);
                int draw = random.nextInt(10);
                Job next = new Job(key, nowMs + random.nextInt(40_000), draw < 7, draw == 9);
                assertThat(sagas.find(key)).isEqualTo(known);
                if (known == null) {
                    sagas.add(next, Effects.NONE);
                    model.put(key, next);
                } else if (!known.isFinal) {
                    sagas.changed(next, Effects.NONE);
                    model.put(key, next);
                }
            }
            if (nowMs == 50_000) {
                keepsUrgentApart = true;
                sagas.parked().keepUrgentApart();
            }
            restart();
            for (boolean urgent : new boolean[] {true, false}) {
                while (sagas.parked().nextDueMs(urgent) <= nowMs) {
                    sagas.wakeDue(urgent, nowMs, 7, _ -> true, Effects.NONE);
                }
            }
            long parked = 0;
            for (Job job : model.values()) {
                boolean isParked = job.isIdle && job.dueMs > nowMs;
                parked += isParked ? 1 : 0;
                assertThat(sagas.isOpen(job.key)).isEqualTo(!job.isFinal);
                assertThat(sagas.findOpen(job.key)).isEqualTo(isParked || job.isFinal ? null : job);
            }
            assertThat(sagas.parked().count()).isEqualTo(parked);
        }
    }
}
