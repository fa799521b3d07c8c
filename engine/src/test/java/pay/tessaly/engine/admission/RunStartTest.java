package pay.tessaly.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.engine.admission.CallCounts.Count;

/** A payout run's first seconds at a gateway that has shown no limit, and makes each payout at once. */
class RunStartTest {
    private final GatewayBudget budget =
            new GatewayBudget(() -> BudgetLease.declared(0, 0, 0, 1), () -> {}, new AtomicLong(), -1);

    @Test
    void itsFirstGrantIsOneSecondsWorthAndOneMore() {
        assertThat(grantAt(0)).isEqualTo(11);
        assertThat(grantAt(0)).isZero();
    }

    @Test
    void itThenGainsOnItsOwnPace() {
        grantAt(0);
        assertThat(IntStream.range(0, 6).map(this::grantedInSecond)).containsExactly(34, 62, 103, 166, 2998, 5000);
    }

    private int grantedInSecond(int second) {
        return IntStream.rangeClosed(1, 10)
                .map(step -> grantAt(1000L * second + 100L * step))
                .sum();
    }

    private int grantAt(long nowMs) {
        int granted = GatewayBudget.takeSpare(List.of(budget), Work.RUN, 500, nowMs);
        CallCounts counts = new CallCounts();
        List.of(Count.OPENED, Count.SENT, Count.ANSWERED, Count.SETTLED)
                .forEach(count -> counts.add(count, Priority.PAYOUT, granted));
        budget.report(counts, nowMs);
        return granted;
    }
}
