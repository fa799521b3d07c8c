package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.saga.Effects;

class ClosedPeriodTest {
    private static final long DAY = 20_000;
    private static final long MIDNIGHT_MS = (DAY + 1) * 86_400_000;
    private static final Entry SALE = new Entry(EntryKind.SALE, "s", "USD", Split.whole(5), "c", "", "op");

    private final Desk history = new Desk();

    @Test
    void aLeaderWhoseClockIsBehindCannotPostIntoAClosedDay() {
        Ledger ledger = empty();
        ledger.journal().post(SALE, MIDNIGHT_MS - 9000);
        close(ledger, MIDNIGHT_MS + 1);
        byte[] closing = totalsOfDay(ledger);
        Ledger next = empty();
        next.load(new Decoder(ledger.toBytes()));

        next.journal().post(SALE, MIDNIGHT_MS - 5000);

        assertThat(totalsOfDay(next)).isEqualTo(closing);
        assertThat(next.journal().history("s", "USD").countBefore(MIDNIGHT_MS)).isOne();
    }

    @Test
    void aDayIsNotClosedBeforeItHasEndedOnTheShard() {
        Ledger ledger = empty();

        close(ledger, MIDNIGHT_MS - 1);

        assertThat(ledger.journal().closedBeforeMs()).isLessThan(MIDNIGHT_MS);
    }

    private Ledger empty() {
        Ledger ledger = ReconciledSagas.ofLedger(1, history, Balances.IN_MEMORY).sagas();
        ledger.upgrade(FeatureLevel.LATEST);
        return ledger;
    }

    private static void close(Ledger ledger, long nowMs) {
        ledger.apply(new Decoder(new LedgerCommand.Close(MIDNIGHT_MS).toBytes()), nowMs, Effects.NONE);
    }

    private static byte[] totalsOfDay(Ledger ledger) {
        return ledger.journal().shardTotalsAtEndOf(DAY).get("USD").toBytes();
    }
}
