package pay.tessaly.backoffice.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.money.saga.Stored;

class SidelineTest {
    @Test
    void entriesAndReleasesStayOffTheBackgroundThread() {
        ShardHistory history = new ListHistory();
        long first = history.end();
        for (int each = 0; each < 100; each++) {
            history.append(each == 50 ? Stored.PAYOUT : Stored.JOURNAL_ENTRY, ShardHistory.NO_KEY, _ -> {});
            history.append(Stored.RELEASE_EVENT, ShardHistory.NO_KEY, _ -> {});
        }
        List<Runnable> lent = new ArrayList<>();
        List<ShardHistory.Item> digested = new ArrayList<>();

        new Sideline(lent::add, Runnable::run).digest(history, first, 1 << 20, records -> records, digested::addAll);

        assertThat(lent).isEmpty();
        assertThat(digested).extracting(ShardHistory.Item::kind).containsExactly(Stored.PAYOUT, Stored.RELEASE_EVENT);
        assertThat(digested.getLast().next()).isEqualTo(history.end());
    }
}
