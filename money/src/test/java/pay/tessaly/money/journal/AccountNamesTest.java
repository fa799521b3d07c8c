package pay.tessaly.money.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Text;

class AccountNamesTest {
    private static final int ROWS = 300_000;
    private static final int KEPT = 1000;

    private final List<Text> all = IntStream.range(0, ROWS)
            .mapToObj(row -> AccountNames.of("s-" + row / 2, row % 2 == 0 ? "USD" : "EUR"))
            .toList();
    private final AccountNames names = new AccountNames();

    @Test
    void namesThatShareAHashKeepTheirOwnRowsUntilTheyAreForgotten() {
        assertThat(all.stream().mapToInt(AccountNames::hash).distinct().count()).isBetween(ROWS - 100L, ROWS - 1L);

        all.stream().filter(name -> names.rowOf(name) == AccountNames.ABSENT).forEach(names::add);
        assertThat(misplacedWith(ROWS)).isEmpty();
        names.cutTo(KEPT);
        assertThat(misplacedWith(KEPT)).isEmpty();
        names.trim();
        assertThat(misplacedWith(KEPT)).isEmpty();
    }

    private IntStream misplacedWith(int rows) {
        return IntStream.range(0, ROWS)
                .filter(row -> names.rowOf(all.get(row)) != (row < rows ? row : AccountNames.ABSENT));
    }
}
