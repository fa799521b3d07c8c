package pay.tessaly.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Promise;

class GatewayFeesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # times booked | operation | amount | currency | broken
        1              | f         | 59     | USD      | ''
        0              | f         | 59     | USD      | clearing
        2              | f         | 59     | USD      | clearing
        1              | other     | 59     | USD      | clearing
        1              | f         | 58     | USD      | entries
        1              | f         | 59     | EUR      | entries
        """)
    void aFeeIsBookedOnceAndInItsAmount(int times, String operation, long amount, String currency, String broken) {
        var findings = new Findings();
        var fees = new GatewayFees(findings, 0);
        fees.add(new GatewayOperation(
                "f", OperationType.FEE, Outcome.SUCCEEDED, 59, "USD", "", "", "", 1, 1, 1, 1, false));
        List<Posting> postings =
                List.of(new Posting("platform:gateway_fees", amount, 0), new Posting("gateway:clearing", 0, amount));
        for (int each = 0; each < times; each++) {
            fees.add(new JournalEntry("e" + each, "gateway_fee", currency, 2, "", "", "", "", operation, postings));
        }
        fees.check();
        assertThat(findings.brokenPromises().stream().map(Promise::key).collect(Collectors.joining(" ")))
                .isEqualTo(broken);
    }
}
