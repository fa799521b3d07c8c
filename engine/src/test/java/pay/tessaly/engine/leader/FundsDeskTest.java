package pay.tessaly.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.saga.Verdict;

class FundsDeskTest {
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private long nowMs = 100;
    private long oldestCommandMs = 100;

    private <T> T stub(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> switch (method.getName()) {
                    case "nowMs" -> nowMs;
                    case "backlogMs" -> nowMs - oldestCommandMs;
                    case "later" -> timers.add((Runnable) arguments[1]);
                    default -> throw new UnsupportedOperationException(method.getName());
                }));
    }

    @Test
    void aReadOfTheFundsWaitsForEarlierCommandsAlone() {
        var desk = new FundsDesk(stub(Loop.class), stub(Leader.class), _ -> Verdict.OK);
        List<Long> readAtMs = new ArrayList<>();
        desk.readOnceApplied(() -> readAtMs.add(nowMs), _ -> {});
        nowMs = 200;
        timers.remove().run();
        assertThat(readAtMs).isEmpty();

        oldestCommandMs = 101;
        nowMs = 300;
        timers.remove().run();
        assertThat(readAtMs).containsExactly(300L);
    }
}
