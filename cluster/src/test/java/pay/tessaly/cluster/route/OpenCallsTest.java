package pay.tessaly.cluster.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.VirtualLoop;

class OpenCallsTest {
    @Test
    void keepsCallsInOrderHoweverManyLapsTheyLast() {
        var random = new SplittableRandom(1);
        var circuit = new Circuit(1, new VirtualLoop(), new View());
        var calls = new OpenCalls();
        List<Call> open = new ArrayList<>();
        for (long id = 1L << 50; id < (1L << 50) + 30_000; id++) {
            var call = new Call(id, Message.Type.READ, circuit, new byte[0], 0, 0, _ -> {});
            calls.add(call);
            open.add(call);
            if (random.nextInt(10) < 8) {
                Call answered = open.remove(random.nextInt(open.size()));
                assertThat(calls.get(answered.id)).isSameAs(answered);
                calls.remove(answered);
                calls.remove(answered);
                assertThat(calls.get(answered.id)).isNull();
            }
            if (id % 1000 == 0) {
                assertThat(calls.all()).isEqualTo(open);
                assertThat(calls.size()).isEqualTo(open.size());
            }
        }
    }
}
