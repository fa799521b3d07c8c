package pay.tessaly.money.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.SagaBytes;
import pay.tessaly.money.saga.WakeQueue;

class SplitOffHoldsTest {
    private final Shop shop = new Shop();

    /** The parent keeps their deadlines. If it woke one, it could void a hold that the child has captured. */
    @Test
    void aParentWakesOnlyTheHoldsThatItHasKept() {
        shop.upgrade(FeatureLevel.LATEST);
        List<String> ids =
                IntStream.range(0, 20).mapToObj(number -> "c" + number).toList();
        ids.forEach(id -> shop.apply(new CheckoutCommand.Submit(id, Shop.order(true, Split.whole(100)))));
        shop.openCalls().forEach(call -> shop.settle(call, Outcome.Result.SUCCEEDED));
        assertThat(inMemory()).isEmpty();

        shop.orchestrator().ownership().halve(7);
        List<String> kept =
                ids.stream().filter(shop.orchestrator().ownership()::owns).toList();
        shop.desk.nowMs += 30 * 86_400_000L;
        for (boolean urgent : List.of(false, true)) {
            shop.apply(new CheckoutCommand.WakeDue(
                    new Waking(new WakeQueue(0, urgent), ids.size(), SagaBytes.Limits.NONE)));
        }

        assertThat(kept).hasSizeBetween(1, ids.size() - 1);
        assertThat(inMemory()).containsExactlyInAnyOrderElementsOf(kept);
    }

    private List<String> inMemory() {
        List<String> keys = new ArrayList<>();
        shop.orchestrator().forEachOpenSaga(saga -> keys.add(saga.key()));
        return keys;
    }
}
