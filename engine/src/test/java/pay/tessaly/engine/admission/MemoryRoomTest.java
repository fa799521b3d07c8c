package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.saga.SagaBytes;
import pay.tessaly.money.saga.SagaStateMachine;

/** A shard with two gateways, whose sagas never end. */
class MemoryRoomTest {
    private static final int SAGA_BYTES = 1000;
    private static final int DOWN = 0;
    private static final int WELL = 1;

    private final SagaBytes checkouts = new SagaBytes();
    private final SagaBytes transfers = new SagaBytes();
    private final List<GatewayBudget> gateways = List.of(newGateway(), newGateway());
    private long heapBytes = 1000 * SAGA_BYTES;
    private long nowMs;
    private MemoryRoom room = newTerm();

    private static GatewayBudget newGateway() {
        return new GatewayBudget(() -> BudgetLease.declared(0, 0, 0, 1), () -> {}, new AtomicLong(), 0);
    }

    private MemoryRoom newTerm() {
        return new MemoryRoom(
                stub(Loop.class), stub(Leader.class), stub(SagaStateMachine.class), () -> heapBytes, () -> gateways);
    }

    private <T> T stub(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> switch (method.getName()) {
                    case "nowMs", "recentMs" -> nowMs;
                    case "backlogMs" -> 0L;
                    case "bytesOfCheckouts" -> checkouts;
                    case "bytesOfTransfers" -> transfers;
                    default -> throw new UnsupportedOperationException(method.getName());
                }));
    }

    /** Returns how many were let in at the one gateway. They stay at the other. */
    private int fill(Work work, int at, int stayAt) {
        int count = 0;
        for (nowMs += 1000; count < 2000 && room.takeToWake(work, SAGA_BYTES, gateways.get(at)); nowMs += 1000) {
            (work == Work.CHECKOUT ? checkouts : transfers).add(stayAt, SAGA_BYTES);
            count++;
        }
        return count;
    }

    @ParameterizedTest
    @EnumSource(names = {"CHECKOUT", "REFUND", "PAYOUT", "RUN"})
    void aGatewayThatIsDownLeavesTheOtherAnEighth(Work work) {
        int first = fill(work, DOWN, DOWN);

        assertThat(fill(work, WELL, WELL)).isBetween(first / 7, first / 7 + 1);
    }

    @Test
    void soItDoesOnceTheShardsHeapHasHalved() {
        fill(Work.CHECKOUT, DOWN, DOWN);
        heapBytes /= 2;

        assertThat(fill(Work.CHECKOUT, DOWN, DOWN)).isZero();
        assertThat(fill(Work.CHECKOUT, WELL, WELL)).isEqualTo(16);
    }

    @Test
    void andForALeaderThatKnowsOnlyTheSmallerHeap() {
        fill(Work.CHECKOUT, DOWN, DOWN);
        heapBytes /= 2;
        room = newTerm();

        assertThat(fill(Work.CHECKOUT, WELL, WELL)).isEqualTo(16);
    }

    @Test
    void checkoutsThatFailOverStopAtTheLastLimit() {
        assertThat(fill(Work.CHECKOUT, WELL, DOWN)).isEqualTo(330);
    }
}
