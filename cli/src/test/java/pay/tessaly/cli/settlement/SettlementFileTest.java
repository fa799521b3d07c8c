package pay.tessaly.cli.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cli.local.CommandFailure;

class SettlementFileTest {
    private static final String HEADER = "id,type,currency,amount\n";

    @TempDir
    private Path folder;

    private List<String> read(String text, Charset charset) throws IOException {
        return read(text, charset, Amounts.UNSTATED);
    }

    private List<String> read(String text, Charset charset, Amounts amounts) throws IOException {
        List<String> rows = new ArrayList<>();
        SettlementFile.read(
                Files.write(folder.resolve("s.csv"), text.getBytes(charset)),
                amounts,
                row -> rows.add(row.id() + ' ' + row.net() + ' ' + row.currency()));
        return rows;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "seq,id,type,reference,parent,currency,amount,created_at\n1,op_a,capture,r,,USD,2599,x\n2,op_b,payout_return,r,p,EUR,5,x\n",
                "\uFEFFAmount;Type;ID;Currency\r\n2.599,00;Capture;op_a;usd\r\n;;;\r\n5,00;Payout return;op_b;EUR\r\n2.604;;;\r\n",
                "sep=;\nSettlements, March\n\n;id;type;currency;amount\n;'op_a;capture;USD;2\u00a0599\n;op_b;payout_return;EUR;5\n;Total;;;2604\n",
                "id\ttype\tcurrency\tamount\t\n op_a \tcapture\tUSD\t\"2,599\"\nid\ttype\tcurrency\tamount\nop_b\tpayout_return\tEUR\t5.0"
            })
    void readsWhatSpreadsheetsSave(String text) throws IOException {
        assertThat(read(text, UTF_8, Amounts.MINOR)).containsExactly("op_a 2599 USD", "op_b 5 EUR");
    }

    @ParameterizedTest
    @ValueSource(strings = {",", ";", "\t", "|"})
    void cellsMayBeQuotedWithAnySeparator(String separator) throws IOException {
        String text = "'March, part 1'\n'id'#'type'#'note'#'currency'#'amount'\r\n'op_a'#'fee'#''#'USD'#'7'\r\n"
                + "'op_b'#'bank_transfer'#'a#b'#'USD'#'-9'\r\n";
        assertThat(read(text.replace('\'', '"').replace("#", separator), UTF_8))
                .containsExactly("op_a -7 USD", "op_b -9 USD");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MAJOR    | USD | 120.00   | 12000
            MAJOR    | USD | 120      | 12000
            MAJOR    | USD | 0.5      | 50
            MAJOR    | EUR | 1.234,56 | 123456
            MAJOR    | USD | 1,234    | 123400
            MAJOR    | USD | $25.99   | 2599
            MAJOR    | JPY | 120      | 120
            MAJOR    | KWD | 1.234    | 1234
            MINOR    | USD | 120.00   | 120
            MINOR    | KWD | 1.234    | 1234
            UNSTATED | JPY | 120.00   | 120
            UNSTATED | USD | 1,234    | 1234
            """)
    void amountsAreReadInTheUnitThatIsStated(Amounts unit, String currency, String written, long minor)
            throws IOException {
        assertThat(read(HEADER + "op_a,capture," + currency + ",\"" + written + '"', UTF_8, unit))
                .containsExactly("op_a " + minor + ' ' + currency);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            USD | 25.990  | KWD | 12.345   | 2599
            JPY | 500.000 | USD | 0.500    | 500
            JPY | 25,000  | USD | 25.99    | 25000
            USD | 1.200   | EUR | 7,50     | 120000
            EUR | 25.995  | EUR | 7,50     | 2599500
            USD | 1,200   | USD | 1,234    | 120000
            """)
    void threeDigitsAreThousandsOrDecimalsAsTheFilesOtherAmountsShow(
            String currency, String written, String otherCurrency, String other, long minor) throws IOException {
        String text = HEADER
                + "op_a,capture,%s,\"%s\"\nop_b,refund,%s,\"-%s\"".formatted(currency, written, otherCurrency, other);

        assertThat(read(text, UTF_8, Amounts.MAJOR)).startsWith("op_a " + minor + ' ' + currency);
    }

    @Test
    void andAreRefusedIfNoneDoes() {
        assertThatThrownBy(() -> read(HEADER + "op_a,capture,USD,25.990", UTF_8, Amounts.MAJOR))
                .hasMessageContaining("thousands or decimals");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MAJOR | 25.995 | 25.99  | a whole number of USD's minor units
            MAJOR | 25,995 | 7,50   | a whole number of USD's minor units
            MAJOR | 25.995 | 1,234  | a whole number of USD's minor units
            MINOR | 25.995 | 120.00 | a whole number of USD's minor units
            MAJOR | 25.995 | 7      | thousands or decimals
            """)
    void aFractionOfACentIsNeverReadAsThousands(Amounts unit, String written, String other, String message) {
        String text = HEADER + "op_a,fee,USD,\"%s\"\nop_b,fee,USD,\"%s\"".formatted(written, other);

        assertThatThrownBy(() -> read(text, UTF_8, unit))
                .hasMessageStartingWith("line 2")
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"25.5 | 115725000", "25,5 | 115725", "1,250 | 115725", "7 | 115725"})
    void threeDigitsOfADinarGoByTheOtherAmountsToo(String other, long read) throws IOException {
        String text = HEADER + "op_a,capture,KWD,\"115,725\"\nop_b,capture,KWD,\"%s\"".formatted(other);

        assertThat(read(text, UTF_8, Amounts.MAJOR).getFirst()).isEqualTo("op_a " + read + " KWD");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total;;;38,335", ";Total;;38,335", "Total;;KWD;38,335"})
    void aTotalWithoutACurrencyOutvotesNoRow(String total) throws IOException {
        String text = "id;type;currency;amount\nop_a;capture;KWD;25,990\nop_b;capture;KWD;12,345\n" + total;

        assertThat(read(text, UTF_8, Amounts.MAJOR)).containsExactly("op_a 25990 KWD", "op_b 12345 KWD");
    }

    @Test
    void butItCountsWhereNoRowTells() throws IOException {
        String text = HEADER + "op_a,capture,USD,\"1,200\"\nop_b,capture,USD,234\nTotal,,,\"1,434\"";

        assertThat(read(text, UTF_8, Amounts.MAJOR)).startsWith("op_a 120000 USD");
    }

    @Test
    void aTotalsLabelMayStandInTheTypesColumn() throws IOException {
        assertThat(read("type,id,currency,amount\ncapture,op_a,USD,7\nTotal,,USD,7\n", UTF_8))
                .containsExactly("op_a 7 USD");
    }

    @Test
    void anotherEncodingIsNamed() {
        assertThatThrownBy(() -> read(HEADER + "op_a,capture,USD,2\u00a0599", Charset.forName("windows-1252")))
                .hasMessageContaining("UTF-8");
    }

    @Test
    void readsUnicodeText() throws IOException {
        assertThat(read(HEADER + "op_a,refund,USD,7\n", Charset.forName("x-UTF-16LE-BOM")))
                .containsExactly("op_a -7 USD");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1200", "-1200", "\"(1,200)\"", "1200-"})
    void moneyGoingOutMayBeNegative(String amount) throws IOException {
        assertThat(read(HEADER + "op_a,payout,USD," + amount, UTF_8)).containsExactly("op_a -1200 USD");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-$13.00", "($13.00)", "$(13.00)", "$ (13.00)", "$-13.00", "€ -13,00", "(13,00) €"})
    void itsSymbolMayStandOnEitherSideOfItsSign(String amount) throws IOException {
        assertThat(read(HEADER + "op_a,fee,USD,\"" + amount + '"', UTF_8, Amounts.MAJOR))
                .containsExactly("op_a -1300 USD");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            op_a,capture,USD,25.99 | line 2: the amount is '25.99'
            op_a,capture,USD,1.2E+11 | line 2: the amount is '1.2E+11'
            op_a,capture,USD,-5 | line 2: the amount is '-5'
            op_a,capture,USD, | line 2: the amount is ''
            op_a,capture,USD,2,599 | line 2 has more cells
            op_a,capture,USD,120.00 | line 2: the amount is '120.00', but must be a whole number of minor units; add --amounts
            op_a,capture,KWD,1.200 | line 2: the amount is '1.200'
            op_a,,USD,5 | line 2: the type is ''
            ,capture,USD,5 | line 2: the id is ''
            op_a,capture,$,5 | line 2: the currency is '$'
            """)
    void aDoubtfulRowIsNamedAndNeverGuessed(String row, String message) {
        assertThatThrownBy(() -> read(HEADER + row, UTF_8))
                .isInstanceOf(CommandFailure.class)
                .hasMessageStartingWith(message);
    }

    @Test
    void aFileWithoutTheColumnsIsRefused() {
        assertThatThrownBy(() -> read("id,amount\nop_a,5\n", UTF_8))
                .hasMessageContaining("no header row with the columns");
    }
}
