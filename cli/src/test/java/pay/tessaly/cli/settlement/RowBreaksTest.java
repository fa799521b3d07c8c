package pay.tessaly.cli.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cli.settlement.SettlementFile.Row;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Rows that all have one id, and the breaks that they became. */
class RowBreaksTest {
    private static final Instant MARCH = Instant.parse("2027-03-01T00:00:00Z");
    private static final Instant APRIL = Instant.parse("2027-04-01T00:00:00Z");
    private static final Instant MAY = Instant.parse("2027-05-01T00:00:00Z");

    /**
     * @param written the row's net as the file has it
     * @param how the kind of its own entry, or else its break's cause or direction
     */
    private record Happening(String type, long written, String how, long posted, Instant at) {
        Row row() {
            return new Row(2, "op", type, "", "USD", written);
        }

        boolean isBreak() {
            return !how.equals("sale") && !how.equals("gateway_fee");
        }

        JsonNode found(int number) {
            boolean unknown = List.of("in", "out", "none", "matched").contains(how);
            ObjectNode view = json("""
                    {'id': 'b%d', 'gateway_operation': 'op', 'cause': '%s', 'type': '%s', 'found_at': '%s',
                     'gateway': {'currency': 'USD', 'amount': %d}}""".formatted(
                            number, unknown ? "unknown_row" : how, unknown ? "unknown" : type, at, Math.abs(written)))
                    .asObject();
            if (unknown) {
                view.put(how.equals("matched") ? "resolution" : "direction", how);
                view.put(
                        "detail",
                        SettlementFile.isFailure(type)
                                ? "its cells don't fit the header: 2,op," + type + ",a,b,,USD,1000"
                                : "type '" + type + "', amount '" + written + "'");
            }
            return view;
        }

        /** A break's is posted in May, when it is resolved. */
        JsonNode entry(int number) {
            return json("""
                    {'gateway_operation': 'op', 'kind': '%s', %s 'currency': 'USD', 'posted_at': '%s',
                     'postings': [{'account': 'gateway:clearing', 'debit': %d, 'credit': %d}]}""".formatted(
                            isBreak() ? "break_surplus" : how,
                            isBreak() ? "'break': 'b" + number + "'," : "",
                            isBreak() ? MAY : at,
                            Math.max(posted, 0),
                            Math.max(-posted, 0)));
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            capture, 1000, sale, 1000, adjustment, 30, out, -30
            capture, 1000, sale, 1000, capture_undone, 1000, out, -1000
            capture, 1000, sale, 1000, capture, 1000, duplicate, 1000
            capture, 1000, sale, 1000, capture_failure, -1000, out, -1000
            reserve_hold, 500, out, -500, reserve_release, 500, in, 500
            refund, -70, missing_in_ledger, -70, refund, -70, duplicate, -70
            fee, -40, gateway_fee, -40, fee, -40, in, 40
            fee, -40, gateway_fee, -40, fee, -15, in, 15
            """)
    void eachPeriodGoesByItsOwnRows(
            String type,
            long written,
            String how,
            long posted,
            String laterType,
            long laterWritten,
            String laterHow,
            long laterPosted)
            throws IOException {
        Happening first = new Happening(type, written, how, posted, MARCH);
        Happening later = new Happening(laterType, laterWritten, laterHow, laterPosted, APRIL);
        List<Happening> books = List.of(first, later);

        assertThat(causes(books, Instant.MIN, Instant.MAX, first.row(), later.row()))
                .isEmpty();
        assertThat(causes(books, MARCH, APRIL, first.row())).isEmpty();
        assertThat(causes(books, APRIL, MAY, later.row())).isEmpty();
        assertThat(causes(books, MARCH, APRIL)).isEqualTo("missing_at_gateway");
        assertThat(causes(books, APRIL, MAY)).isEqualTo("missing_at_gateway");
        assertThat(causes(books, MARCH, MAY, first.row())).isNotEmpty();
        assertThat(causes(books, MARCH, MAY, later.row())).isNotEmpty();
        assertThat(causes(books, MARCH, MAY)).isEqualTo("missing_at_gateway missing_at_gateway");
        assertThat(causes(books, MARCH, MAY, first.row(), later.row(), later.row()))
                .isNotEmpty();
    }

    @Test
    void anUnknownRowDiffersUntilItsBreakIsResolved() throws IOException {
        Happening hold = new Happening("reserve_hold", 5, "out", -5, MARCH);

        assertThat(causes(List.of(), MARCH, APRIL, hold.row())).isEqualTo("unknown_row");
        assertThat(causes(List.of(hold), MARCH, APRIL, hold.row())).isEmpty();
        assertThat(causes(List.of(hold), APRIL, MAY, hold.row())).isEmpty();
        assertThat(causes(List.of(hold), MARCH, APRIL, new Row(2, "op", "reserve_hold", "", "USD", 6)))
                .isEqualTo("wrong_amount");
    }

    @ParameterizedTest
    @CsvSource({"out, -5, 5, ''", "none, 0, 5, ''", "out, -5, 4, wrong_amount", "none, 0, 4, wrong_amount"})
    void itExcusesNoOtherRowWithItsId(String direction, long posted, long sold, String cause) throws IOException {
        Happening undone = new Happening("capture_undone", 5, direction, posted, APRIL);
        List<Happening> books = List.of(new Happening("capture", 5, "sale", 5, MARCH), undone);

        assertThat(causes(books, MARCH, MAY, new Row(2, "op", "capture", "", "USD", sold), undone.row()))
                .isEqualTo(cause);
        assertThat(causes(books, APRIL, MAY, undone.row())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "dispute_inquiry, none, 0, ''",
        "capture_undone, matched, 0, ''",
        "capture undone, out, -5, missing_at_gateway"
    })
    void itNeverTakesTheOperationsRow(String type, String how, long posted, String withoutIt) throws IOException {
        Happening sale = new Happening("capture", 5, "sale", 5, MARCH);
        Happening unknown = new Happening(type, 5, how, posted, APRIL);
        List<Happening> books = List.of(sale, unknown);

        assertThat(causes(books, MARCH, MAY, sale.row(), unknown.row())).isEmpty();
        assertThat(causes(books, APRIL, MAY, unknown.row())).isEmpty();
        assertThat(causes(books, MARCH, MAY, sale.row())).isEqualTo(withoutIt);
        assertThat(causes(books, MARCH, MAY, sale.row(), sale.row())).startsWith("duplicate");
        assertThat(causes(books, MARCH, MAY, sale.row(), unknown.row(), unknown.row()))
                .isNotEmpty();
    }

    @Test
    void moreThanTheHeapHoldsAreRefusedOnlyInTheirOwnPeriod() {
        RowBreaks march = new RowBreaks(MARCH, APRIL, _ -> false);
        RowBreaks april = new RowBreaks(APRIL, MAY, _ -> false);
        Happening lost = new Happening("capture", 5, "missing_in_ledger", 5, MARCH);
        ObjectNode view = lost.found(0).asObject();
        for (int each = 1; each <= RowBreaks.MAX_IN_MEMORY; each++) {
            march.add(view.put("id", "b" + each));
            april.add(view);
        }

        assertThatThrownBy(() -> march.add(lost.found(0))).hasMessageContaining("--from and --before");
        april.add(lost.found(0));
        assertThat(april.holds(lost.entry(0))).isTrue();
    }

    private static String causes(List<Happening> books, Instant from, Instant before, Row... file) throws IOException {
        FileCheck check = new FileCheck();
        List<JsonNode> found = new ArrayList<>();
        books.stream().filter(Happening::isBreak).forEach(each -> found.add(each.found(books.indexOf(each))));
        try (Spool spool = new Spool(0)) {
            Stream.of(file).forEach(spool::add);
            RowBreaks breaks = new RowBreaks(from, before, spool::mayBeInFile);
            found.forEach(breaks::add);
            books.stream()
                    .map(each -> each.entry(books.indexOf(each)))
                    .filter(entry -> !breaks.holds(entry))
                    .forEach(entry -> ClearingPosting.forEachIn(entry, from, before, spool::add));
            spool.drainInto(check, breaks, _ -> {});
        }
        if (books.stream().anyMatch(each -> each.how.equals("gateway_fee"))) {
            check.addLateFact(json("{'gateway_operation': 'op', 'type': 'fee'}"));
        }
        found.forEach(check::addBreak);
        return check.differences().stream().map(FileCheck.Difference::cause).collect(Collectors.joining(" "));
    }

    private static JsonNode json(String text) {
        return JsonMapper.shared().readTree(text.replace('\'', '"'));
    }
}
