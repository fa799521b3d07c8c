package pay.tessaly.money.saga;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.ledger.Desk;

class ParkedSagasTest {
    private static final WakeQueue HOLDS = WakeQueue.mixed(false);
    private static final SagaBytes.Limits NONE = SagaBytes.Limits.NONE;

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
        public int place() {
            return Math.floorMod(key.hashCode(), 3);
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
    private boolean keepsGatewaysApart;
    private Sagas<Job> sagas = empty();

    private Sagas<Job> empty() {
        Sagas<Job> made = new Sagas<>(history, Stored.CHECKOUT, Job::read);
        made.startParking();
        if (keepsUrgentApart) {
            made.parked().keepUrgentApart();
        }
        if (keepsGatewaysApart) {
            made.parked().keepGatewaysApart();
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
        sagas.wakeDue(HOLDS, Long.MAX_VALUE - 1, 10, NONE, _ -> true, Effects.NONE);
        assertThat(sagas.open()).hasSize(10).allMatch(job -> job.dueMs < 10);
    }

    private void keepGatewaysApart() {
        keepsGatewaysApart = true;
        sagas.parked().keepGatewaysApart();
    }

    @Test
    void sagasFromBeforeTheUpgradeWakeOneGatewayAtATimeAndWithinItsRoom() {
        for (int number = 0; number < 300; number++) {
            sagas.add(new Job("j" + number, 0, true, false), Effects.NONE);
        }
        keepGatewaysApart();
        sagas.wakeDue(HOLDS, 0, 300, NONE, _ -> true, Effects.NONE);
        assertThat(sagas.openCount()).isZero();
        assertThat(sagas.parked().count()).isEqualTo(300);

        var room = new SagaBytes.Limits(4000, 1600);
        sagas.wakeDue(new WakeQueue(0, false), 0, 300, room, _ -> true, Effects.NONE);
        sagas.wakeDue(new WakeQueue(2, false), 0, 300, room, _ -> true, Effects.NONE);
        assertThat(List.of(0, 1, 2).stream().map(sagas.bytes()::at)).containsExactly(4000L, 0L, 1600L);
    }

    /** Its second record was due first, and may leave the disk from then on. */
    @Test
    void theStaleDeadlineOfASagaThatWasSplitOffReadsNoOtherRecord() {
        sagas.add(new Job("gone", 30, true, false), Effects.NONE);
        long second = history.end();
        sagas.changed(new Job("gone", 12, true, false), Effects.NONE);
        sagas.wakeDue(HOLDS, 20, 10, NONE, _ -> false, Effects.NONE);
        history.evict(second);
        sagas.wakeDue(HOLDS, 40, 10, NONE, _ -> false, Effects.NONE);
        assertThat(sagas.parked().nextDueMs()).isEqualTo(Long.MAX_VALUE);
    }

    /** Sagas wake, are parked again with any deadline, and end, at random. The urgent index comes half way, and the gateways' later. */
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
            if (nowMs == 70_000) {
                keepGatewaysApart();
            }
            restart();
            while (sagas.parked().nextDueMs() <= nowMs) {
                for (WakeQueue queue : sagas.parked().dueQueues(nowMs)) {
                    sagas.wakeDue(queue, nowMs, 7, NONE, _ -> true, Effects.NONE);
                }
            }
            assertThat(sagas.bytes().at(1))
                    .isEqualTo(100
                            * sagas.open().stream()
                                    .filter(job -> job.place() == 1)
                                    .count());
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
