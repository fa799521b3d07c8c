package pay.tessaly.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Promise;

class TimedFundsTest {
    private Sale sale;

    @ParameterizedTest
    @CsvSource(textBlock = """
            # for s, deferred, released, early by us, short by, broken
            5,     true,  true,  0,    0, ''
            5,     false, false, 0,    0, ENTRIES
            5,     true,  false, 0,    0, ENTRIES
            5,     true,  true,  5000, 0, OVERDRAFT
            5,     true,  true,  0,    1, OVERDRAFT
            86400, true,  false, 0,    0, ''
            86400, false, false, 0,    0, ENTRIES
            86400, true,  true,  5000, 0, OVERDRAFT
            86400, true,  false, 0,    1, OVERDRAFT
            """)
    void allOfALegsProceedsWaitUntilTheirTime(
            int forS, boolean defers, boolean releases, long earlyUs, long shortBy, String broken) throws Exception {
        sale = new Sale("\"realism\": {\"uuids\": true, \"deferred\": 1, \"deferred_for_s\": " + forS + '}');
        sale.complete(0);
        for (int leg = 0; leg < sale.plan.endLeg(0); leg++) {
            long amount = sale.plan.amount(leg) - sale.plan.fee(leg) - sale.plan.tax(leg) - shortBy;
            String pending = Accounts.pending(sale.seller(leg));
            if (defers) {
                post("funds_deferred", leg, sale.plan.scheduledUs(0) + 700_000, amount, sale.payable(leg), pending);
            }
            if (releases) {
                post("funds_released", leg, sale.plan.payableUs(0) - earlyUs, amount, pending, sale.payable(leg));
            }
        }

        sale.audit();

        assertThat(sale.history.findings().brokenPromises())
                .map(Promise::name)
                .isEqualTo(broken.lines().toList());
    }

    private void post(String kind, int leg, long atUs, long amount, String debited, String credited) {
        sale.journal.add(new JournalEntry(
                kind + leg,
                kind,
                "USD",
                atUs,
                sale.seller(leg),
                sale.plan.ids().of(0),
                "",
                "",
                "",
                List.of(new Posting(debited, amount, 0), new Posting(credited, 0, amount))));
    }
}
