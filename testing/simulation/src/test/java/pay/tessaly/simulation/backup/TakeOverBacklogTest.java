package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Violation;

/** The captures that piled up in an outage are repeated each second, beside new sales that the cluster could easily take by themselves. */
class TakeOverBacklogTest extends ArchivedShop {
    private static final int HOLDS = 3000;
    private static final int SALES = 2000;
    private static final String ORDER = """
    {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "%s", "legs": [{"seller": "a", "amount": 1}]}""";

    private int captured;
    private final List<Integer> refusedSales = new ArrayList<>();

    @Test
    void newSalesAreTakenBesideItsFirstBurstAndItsRepeats() {
        sellBesideIt();

        assertThat(refusedSales).isEmpty();
    }

    private void sellBesideIt() {
        IntStream.range(0, HOLDS)
                .forEach(each -> time.afterMs(
                        each,
                        () -> world.client()
                                .insist("PUT", "/v1/checkouts/h" + each, ORDER.formatted("manual"), _ -> {})));
        time.passMs(HOLDS + 5000);
        Enabling.atOnce(world);
        operator.loseAllAndRestore();
        world.machines()
                .forEach(machine -> machine.chargeForMessages(
                        message -> message.type() == Message.Type.WRITE && message.target() == 1 ? 1000 : 0));

        IntStream.range(0, HOLDS).forEach(each -> time.afterMs(each / 3, () -> capture(each)));
        IntStream.range(0, SALES)
                .forEach(each -> time.afterMs(
                        5L * each,
                        () -> world.client()
                                .call("PUT", "/v1/checkouts/s" + each, ORDER.formatted("automatic"), reply -> {
                                    if (!reply.isSuccess()) {
                                        refusedSales.add(each);
                                    }
                                })));
        time.passMs(30_000);
        Violation.unless(captured == HOLDS, "only %d holds were captured", captured);
    }

    private void capture(int hold) {
        world.client().call("POST", "/v1/checkouts/h" + hold + "/capture", "", reply -> {
            if (reply.isSuccess()) {
                captured++;

            } else {
                time.afterMs(1000, () -> capture(hold));
            }
        });
    }
}
