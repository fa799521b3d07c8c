package pay.tessaly.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;

class RiskyEntriesTest {
    private static final String STORY = """
            sale platform:funding:risk seller:r:payable 1000
            reserve_held seller:r:payable seller:r:reserve 200
            refund_reserved seller:r:payable platform:refunds_due 100
            reserve_drawn seller:r:reserve seller:r:payable 100
            refund_paid platform:refunds_due platform:funding:risk 100
            adjustment seller:r:payable platform:adjustments 900
            debt_repaid platform:bank seller:r:payable 60
            debt_written_off platform:bad_debt seller:r:payable 40
            reserve_released seller:r:reserve seller:r:payable 100
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', emptyValue = "", textBlock = """
            r | sale              | sale           | true
            r | platform:bad_debt | platform:bank  | false
            r | 200               | 201            | false
            r | (adjustment.*\\n) | $1$1           | false
            r | reserve_drawn.*\\n | ''            | false
            r | (?s).*            | ''             | false
            s | sale              | sale           | false
            """)
    void onlyTheWholeStoryOfASellerWhoPlayedItPasses(String played, String pattern, String change, boolean passes) {
        RiskyEntries entries = new RiskyEntries();
        STORY.replaceAll(pattern, change).lines().map(line -> line.split(" ")).forEach(words -> {
            long amount = Long.parseLong(words[3]);
            var postings = List.of(new Posting(words[2], 0, amount), new Posting(words[1], amount, 0));
            entries.add(new JournalEntry("e", words[0], "USD", 0, "r", "", "", "", "", postings));
        });
        Findings findings = new Findings();

        entries.check(Set.of(played), findings);

        assertThat(findings.brokenPromises().isEmpty()).isEqualTo(passes);
    }
}
