package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.AccountTable;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.journal.JournalCheck;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Stored;

class AccountsOnDiskTest {
    private static final int IN_MEMORY = 512;

    private final Desk desk = new Desk(IN_MEMORY);
    private final Random random = new Random(1);
    private final Map<String, Long> model = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 512, 513, 768, 1500})
    void balancesAndTheirOrderSurviveTheMoveOutOfMemory(int accountsBeforeUpgrade) {
        while (model.size() < accountsBeforeUpgrade) {
            sell(3000);
        }
        assertThat(desk.records.values()).noneMatch(kept -> kept.kind() == Stored.SELLER_ACCOUNTS);
        desk.ledger().upgrade(FeatureLevel.V0_3);
        for (int sale = 0; sale < 5000; sale++) {
            sell(3000);
            if (sale < 5 || sale % 700 == 0) {
                desk.restart();
                assertMatchesModel();
                assertThat(check().faults()).isEmpty();
            }
        }
        assertMatchesModel();
        assertThat(accounts()).filteredOn(SellerAccounts::isInMemory).hasSize(IN_MEMORY);
        assertThat(check().accounts()).isEqualTo(model.size());
    }

    @Test
    void theImageStopsGrowing() {
        desk.ledger().upgrade(FeatureLevel.V0_3);
        while (model.size() < 20_000) {
            sell(1_000_000);
        }
        assertThat(desk.ledger().toBytes().length).isLessThan(40 * (IN_MEMORY + Balances.ROWS_PER_PAGE));
    }

    @Test
    void aCheckFindsAWrongOrLostRecordOfAccounts() {
        desk.ledger().upgrade(FeatureLevel.V0_3);
        while (model.size() < 800) {
            sell(1_000_000);
        }
        for (long position : List.copyOf(desk.records.keySet())) {
            Desk.Kept kept = desk.records.get(position);
            if (kept.kind() == Stored.ACCOUNT_NAMES || (kept.kind() == Stored.SELLER_ACCOUNTS && position % 10 == 0)) {
                kept.bytes()[kept.bytes().length - 1] ^= 1;
                assertThat(check().faults()).isNotEmpty();
                kept.bytes()[kept.bytes().length - 1] ^= 1;
                desk.records.remove(position);
                assertThat(check().faults()).isNotEmpty();
                desk.records.put(position, kept);
            }
        }
    }

    private void sell(int sellers) {
        String seller = "s" + random.nextInt(sellers);
        long amount = 1 + random.nextInt(1000);
        desk.sell(seller, "USD", "c", Split.whole(amount));
        model.merge(seller, amount, Long::sum);
    }

    private void assertMatchesModel() {
        Map<String, Long> found = new LinkedHashMap<>();
        accounts()
                .forEach(each -> found.put(
                        each.seller(), each.totals().balance(Account.PAYABLE).longValueExact()));
        assertThat(new ArrayList<>(found.entrySet())).isEqualTo(new ArrayList<>(model.entrySet()));
    }

    private List<SellerAccounts> accounts() {
        return desk.ledger().journal().balances().inOrderOpened();
    }

    /** With room for 300 accounts, so that it takes several passes. */
    private JournalCheck check() {
        return desk.run(new JournalCheck(desk.image(), Set.of(), 300 * AccountTable.BYTES_PER_ROW));
    }
}
