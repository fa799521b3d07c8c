package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/** What is taken from the gateway's own records, and what is refused. */
class FeedReadingTest {
    private static final String HEADER = "seq,id,type,reference,parent,currency,amount,created_at\n";

    private static HttpGateway.Endpoint answering(String body) {
        return (_, _, then) -> then.accept(new Response(200, Headers.NONE, body.getBytes(UTF_8)));
    }

    @Test
    void aChargebackThatASearchFindsLeadsToItsCapture() {
        References references = new References("test");
        var call =
                new GatewayCall(new OperationRef(OperationRef.Kind.CAPTURE, "c", "s", 1), 0, 5, "USD", "op_hold", "");
        String reference = references.reference(call.ref());
        String found = """
                {"operations": [{"id": "op_back", "type": "chargeback", "reference": "%s", "status": "succeeded", "parent": "op_capture"}]}""";
        String capture = """
                {"id": "op_capture", "type": "capture", "reference": "%s", "status": "succeeded", "amount": 5, "currency": "USD", "parent": "op_hold"}""";
        Function<String, HttpGateway> showing = body ->
                new HttpGateway(List.of(answering(body)), "key", references, new CallTimeouts(new SteppedLoop()));
        List<GatewayResult> seen = new ArrayList<>();

        showing.apply(found.formatted("another")).search(call, seen::add);
        showing.apply(found.formatted(reference)).search(call, seen::add);
        showing.apply(capture.formatted(reference)).read(call, "op_capture", seen::add);

        assertThat(seen)
                .containsExactly(
                        GatewayResult.Nothing.MISMATCH,
                        new GatewayResult.Pending("op_capture"),
                        new GatewayResult.Decided(true, "op_capture"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<html>down</html>",
                HEADER + "2,op,capture,r,,USD,5,t",
                HEADER + "1,op,capture,r,,USD,5",
                HEADER + "1,op,capture,r,,USD,5,t\nupstream error\n",
                HEADER + "1,op,capture,r,,USD,5,t\n3,op,capture,r,,USD,5,t\n"
            })
    void anOddPageIsNeverTakenForTheEndOfTheFeed(String page) {
        List<Iterator<Settlements.Row>> pages = new ArrayList<>();
        new HttpSettlements(answering(page), "key").read(0, 10, pages::add, _ -> {});

        assertThatThrownBy(() -> pages.getFirst().forEachRemaining(_ -> {})).isInstanceOf(MalformedException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            op,fee,,,USD,5                    | FEE                 | -5
            op,bank_transfer,,,usd,-5         | BANK_TRANSFER       | -5
            op,chargeback_reversal,r,p,USD,5  | CHARGEBACK_REVERSAL | 5
            op,rolling_reserve,r,,USD,5       | UNKNOWN             | 0
            op,fee,,,USD,-5                   | UNKNOWN             | 0
            op,capture,r,,USD,-5              | UNKNOWN             | 0
            op,capture,r,,USD,0.5             | UNKNOWN             | 0
            op,capture,r,,dollars,5           | UNKNOWN             | 0
            op,chargeback,r,,USD,5            | UNKNOWN             | 0
            ,capture,r,,USD,5                 | UNKNOWN             | 0
            op,fee,cards, January,,USD,5      | UNKNOWN             | 0
            op,fee,,,USD,1,000                | UNKNOWN             | 0
            op,fee,,USD,5                     | UNKNOWN             | 0
            op                                | UNKNOWN             | 0
            op,fee,"cards,,USD,5              | UNKNOWN             | 0
            op,fee,"big" cards,,USD,5         | FEE                 | -5
            op,fee,5" cards,,USD,5            | FEE                 | -5
            op,bank_transfer,,,IDR,-2000000000000 | BANK_TRANSFER   | -2000000000000
            op,fee,,,IDR,2000000000000        | FEE                 | -2000000000000
            op,capture,r,,IDR,2000000000000   | UNKNOWN             | 0
            """)
    void noRowAndNoByteOrderMarkHidesTheNextRow(String row, Movement.Type type, long net) {
        List<Movement> read = new ArrayList<>();
        new HttpSettlements(answering('\uFEFF' + HEADER + "1," + row + ",t\n2,next,capture,r,,USD,7,t\n"), "key")
                .read(0, 10, rows -> rows.forEachRemaining(each -> read.add(each.movement())), _ -> {});

        assertThat(read).extracting(Movement::type).containsExactly(type, Movement.Type.CAPTURE);
        assertThat(read).extracting(Movement::net).containsExactly(net, 7L);
    }

    private static List<Settlements.Row> rowsOf(String page, int limit) {
        List<Settlements.Row> read = new ArrayList<>();
        new HttpSettlements(answering(HEADER + page), "key")
                .read(0, limit, rows -> rows.forEachRemaining(read::add), _ -> {});
        return read;
    }

    @Test
    void twoStrayQuotesHideNoRowBetweenThem() {
        assertThat(rowsOf("""
                        1,a,fee,"cards,,USD,5,t
                        2,b,capture,r,,USD,7,t
                        3,c,fee,cards",,USD,5,t
                        4,d,fee,"two
                        lines",,USD,9,t
                        """, 10))
                .extracting(row -> row.movement().id() + ' ' + row.movement().net())
                .containsExactly("a 0", "b 7", "c -5", "d -9");
    }

    @Test
    void aLineBreakThatIsNotQuotedStaysInItsCell() {
        assertThat(rowsOf("""
                        1,a,fee,cards
                        2027
                        January,,USD,5,t
                        2,b,fee,,,USD,7,Monday
                        morning
                        3,c,fee,,,USD,1
                        2,t
                        4,d,capture,r,,USD,9,t
                        """, 10))
                .extracting(row -> row.movement().id() + ' ' + row.movement().net())
                .containsExactly("a -5", "b -7", "c 0", "d 9");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "January\n",
                "January",
                "12, High Street\n",
                "3, High Street\n",
                "3, High Street, Flat 2, Soho, London, W1, England, UK\n",
                "7, High Street, Flat 2, Soho, London, W1, England, UK\n",
                "1, High Street\r\n7, Low Road"
            })
    void aLineBreakInTheFeedsLastCellHoldsNoRowUp(String rest) {
        String rows = "1,a,chargeback,r,op,USD,9,t\n2,b,fee,,,USD,7,card fees\n" + rest;
        HttpGateway.Endpoint feed = (request, timeoutMs, then) -> answering(
                        HEADER + (request.target().contains("after=0") ? rows : ""))
                .send(request, timeoutMs, then);
        List<String> ids = new ArrayList<>();

        new HttpSettlements(feed, "key")
                .read(
                        0,
                        10,
                        page -> page.forEachRemaining(
                                row -> ids.add(row.movement().id())),
                        _ -> {});

        assertThat(ids).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2, High Street",
                "2, High Street, Flat 2, Soho, London, W1, England, UK",
                "7, High Street, Flat 2, Soho, London, W1, England, UK"
            })
    void theRestOfACellIsNoRowThoughItBeginsWithANumber(String rest) {
        assertThat(rowsOf("1,a,fee,,,USD,7,Acme\n" + rest + "\n2,b,chargeback,r,op,USD,9,t\n", 10))
                .map(row -> row.movement().id())
                .containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2, High Street", "2,forged,chargeback,r,op,USD,9,t"})
    void whatIsQuotedRightlyIsTextThoughItLooksLikeARow(String rest) {
        String first = "1,a,fee,,,USD,7,\"Acme \"\"A\"\"\n" + rest + "\"\n";
        assertThat(rowsOf(first + "2,b,chargeback,r,op,USD,9,t\n", 10))
                .map(row -> row.movement().id() + ' ' + row.movement().type())
                .containsExactly("a FEE", "b CHARGEBACK");
        assertThat(rowsOf(first, 10)).hasSize(1);
    }

    @Test
    void twoStrayQuotesHideNoRow() {
        assertThat(rowsOf("1,a,fee,,,USD,7,\"x\n2,b,fee,,,USD,7,12\"\n3,c,fee,,,USD,7,t\n", 10))
                .map(row -> row.movement().id())
                .containsExactly("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-500", "0", "1.5", "many"})
    void aQuotedNumberHidesNoLaterRow(String amount) {
        String page =
                "1,a,fee,,,USD,7,\"Acme\n3, High Street\"\n2,b,fee,,,USD,7,t\n3,c,bank_transfer,,,USD,%s,t\n4,d,fee,,,USD,7,t\n";
        assertThat(rowsOf(page.formatted(amount), 10))
                .map(row -> row.movement().id())
                .containsExactly("a", "b", "c", "d");
    }

    @Test
    void twoStrayQuotesGiveNoRowTheAmountOfTheNext() {
        assertThat(rowsOf("1,a,fee,\"Premium plan,,USD,25,t\n2,b,fee,Terminal 7\",,USD,900,t\n", 10))
                .map(row -> row.movement().id() + ' ' + row.movement().type())
                .containsExactly("a UNKNOWN");
    }

    @Test
    void noRowComesFromInsideTheLastRowsQuotedReference() {
        assertThat(rowsOf("1,a,fee,\"Acme\n2, High Street\",,USD,25,t\n", 10))
                .map(row -> row.seq())
                .containsExactly(1L);
    }

    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aPageOfTwoLineCellsIsNotSearchedForEachRow() {
        String row = "%d,op,fee,,,USD,7,\"" + "Stra\u00dfe ".repeat(50) + "\nK\u00f6ln %d\"\n";
        String page = IntStream.rangeClosed(1, 20_000)
                .mapToObj(seq -> row.formatted(seq, seq))
                .collect(Collectors.joining());
        assertThat(rowsOf(page, 20_000)).hasSize(20_000);
    }

    @Test
    void aFeedOfValidCsvIsReadWholeWhateverItsTextsHold() {
        Random random = new Random(1);
        List<String> amounts = List.of("7", "-500", "0", "1.5", "", "many");
        List<String> pieces = List.of("\n", "\r\n", "\"", ",", "x", "%d", "\n%d,", "\n%d,forged,fee,,,USD,9,t");
        for (int feed = 0; feed < 5000; feed++) {
            List<String> rows = new ArrayList<>();
            for (int seq = 1; seq <= 5; seq++) {
                String text = random.ints(random.nextInt(5), 0, pieces.size())
                        .mapToObj(piece -> pieces.get(piece).replace("%d", Integer.toString(random.nextInt(7))))
                        .collect(Collectors.joining());
                rows.add("%d,op%d,bank_transfer,,,USD,%s,\"%s\"\n"
                        .formatted(seq, seq, amounts.get(random.nextInt(amounts.size())), text.replace("\"", "\"\"")));
            }
            int limit = random.nextInt(1, 8);

            assertThat(idsRead(rows, limit))
                    .as("%s, by %d", rows, limit)
                    .isEqualTo(Stream.of("op1", "op2", "op3", "op4", "op5")
                            .limit(limit)
                            .toList());
        }
    }

    private static List<String> idsRead(List<String> rows, int limit) {
        HttpGateway.Endpoint feed = (request, timeoutMs, then) -> {
            String[] asked = request.target().split("\\D+", -1);
            int after = Integer.parseInt(asked[asked.length - 2]);
            int count = Integer.parseInt(asked[asked.length - 1]);
            answering(HEADER + rows.stream().skip(after).limit(count).collect(Collectors.joining()))
                    .send(request, timeoutMs, then);
        };
        List<String> ids = new ArrayList<>();
        new HttpSettlements(feed, "key")
                .read(
                        0,
                        limit,
                        page -> page.forEachRemaining(
                                row -> ids.add(row.movement().id())),
                        _ -> {});
        return ids;
    }

    @Test
    void aShortRowThatFillsItsPageIsNotTakenForACut() {
        assertThat(rowsOf("1,op,fee,,USD,5,t", 1)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            op,reserve,,,IDR,2000000000000 | IDR | 2000000000000
            op,fee,cards, January,,USD,5   | USD | 5
            op,fee,,,USD,1,000             | ''  | 0
            """)
    void aRowThatIsNotUnderstoodKeepsWhatMoneyCanBeRead(String row, String currency, long amount) {
        assertThat(rowsOf("1," + row + ",t\n", 10).getFirst().movement())
                .returns(currency, Movement::currency)
                .returns(amount, Movement::amount);
    }

    @Test
    void aLongIdIsStoredAsItWasRead() {
        Settlements.Row row =
                rowsOf("1," + "x".repeat(63) + "😀,fee,,,USD,5,t\n", 10).getFirst();
        Encoder stored = new Encoder();
        row.write(stored);

        assertThat(Settlements.Row.read(new Decoder(stored.toBytes()))).isEqualTo(row);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "test",
                "test:c",
                "test::",
                "test:c:c1:s",
                "other:c:c1:s:1",
                "test2:c:c1:s:1",
                "test:q:c1:s:1",
                "test:c:c#s:s:1",
                "test:c:c/r:s:1",
                "test:c::s:1",
                "test:c:c1:s:1:2",
                "test:c:c1:s:"
            })
    void aReferenceThatTheClusterDidNotMakeNamesNoSaga(String reference) {
        assertThat(new References("test").parse(reference)).isNull();
    }
}
