package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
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
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

/** What is taken from the gateway's own records, and what is refused. */
class FeedReadingTest {
    static final String HEADER = "seq,id,type,reference,parent,currency,amount,created_at\n";

    static HttpGateway.Endpoint answering(String body) {
        return (_, _, then) -> then.accept(new Response(200, Headers.NONE, body.getBytes(UTF_8)));
    }

    /** Its pauses take no time. */
    static Settlements feedAt(HttpGateway.Endpoint endpoint) {
        return new HttpSettlements(endpoint, "key", (_, task) -> task.run());
    }

    @Test
    void aChargebackThatASearchFindsLeadsToItsCapture() {
        References references = new References("test");
        var call = new GatewayCall(
                new OperationRef(OperationRef.Kind.CAPTURE, "c", "s", 1),
                GatewayNumber.BY_HASH,
                0,
                5,
                "USD",
                "op_hold",
                GatewayCall.PLAIN);
        String reference = references.reference(call.ref());
        String found = """
                {"operations": [{"id": "op_back", "type": "chargeback", "reference": "%s", "status": "succeeded", "parent": "op_capture"}]}""";
        String capture = """
                {"id": "op_capture", "type": "capture", "reference": "%s", "status": "succeeded", "amount": 5, "currency": "USD", "parent": "op_hold"}""";
        Function<String, HttpGateway> showing =
                body -> new HttpGateway(answering(body), "key", references, new CallTimeouts(new SteppedLoop()));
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
        feedAt(answering(page)).read(0, 10, pages::add, _ -> {});

        assertThatThrownBy(() -> pages.getFirst().forEachRemaining(_ -> {})).isInstanceOf(MalformedException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            op,fee,,,USD,5                    | FEE                 | -5
            op,bank_transfer,,,usd,-5         | BANK_TRANSFER       | -5
            op,fee_reversal,,,usd,5           | FEE_REVERSAL        | 5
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
            op,fee,"5"" and 7" cards",,USD,5  | FEE                 | -5
            op,fee,5" cards,,USD,5            | FEE                 | -5
            op,bank_transfer,,,IDR,-2000000000000 | BANK_TRANSFER   | -2000000000000
            op,fee,,,IDR,2000000000000        | FEE                 | -2000000000000
            op,capture,r,,IDR,2000000000000   | UNKNOWN             | 0
            """)
    void noRowAndNoByteOrderMarkHidesTheNextRow(String row, Movement.Type type, long net) {
        List<Movement> read =
                read('\uFEFF' + HEADER, List.of("1," + row + ",t\n", "2,next,capture,r,,USD,7,t\n"), 0, 10).stream()
                        .map(Settlements.Row::movement)
                        .toList();

        assertThat(read).extracting(Movement::type).containsExactly(type, Movement.Type.CAPTURE);
        assertThat(read).extracting(Movement::net).containsExactly(net, 7L);
    }

    /** A bar stands where one of the adapter's rows ends. */
    private static List<Settlements.Row> rowsOf(String page, int limit) {
        return read(List.of(page.split("\\|", -1)), 0, limit);
    }

    @Test
    void twoStrayQuotesHideNoRowBetweenThem() {
        assertThat(rowsOf("""
                        1,a,fee,"cards,,USD,5,t
                        |2,b,capture,r,,USD,7,t
                        |3,c,fee,cards",,USD,5,t
                        |4,d,fee,"two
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
                        |2,b,fee,,,USD,7,Monday
                        morning
                        |3,c,fee,,,USD,1
                        2,t
                        |4,d,capture,r,,USD,9,t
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
        List<String> ids = idsRead(List.of("1,a,chargeback,r,op,USD,9,t\n", "2,b,fee,,,USD,7,card fees\n" + rest), 10);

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
        assertThat(rowsOf("1,a,fee,,,USD,7,Acme\n" + rest + "\n|2,b,chargeback,r,op,USD,9,t\n", 10))
                .map(row -> row.movement().id())
                .containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2, High Street", "2,forged,chargeback,r,op,USD,9,t"})
    void whatIsQuotedRightlyIsTextThoughItLooksLikeARow(String rest) {
        String first = "1,a,fee,,,USD,7,\"Acme \"\"A\"\"\n" + rest + "\"\n";
        assertThat(rowsOf(first + "|2,b,chargeback,r,op,USD,9,t\n", 10))
                .map(row -> row.movement().id() + ' ' + row.movement().type())
                .containsExactly("a FEE", "b CHARGEBACK");
        assertThat(rowsOf(first, 10)).hasSize(1);
    }

    @Test
    void twoStrayQuotesHideNoRow() {
        assertThat(rowsOf("1,a,fee,,,USD,7,\"x\n|2,b,fee,,,USD,7,12\"\n|3,c,fee,,,USD,7,t\n", 10))
                .map(row -> row.movement().id())
                .containsExactly("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-500", "0", "1.5", "many"})
    void aQuotedNumberHidesNoLaterRow(String amount) {
        String page =
                "1,a,fee,,,USD,7,\"Acme\n3, High Street\"\n|2,b,fee,,,USD,7,t\n|3,c,bank_transfer,,,USD,%s,t\n|4,d,fee,,,USD,7,t\n";
        assertThat(rowsOf(page.formatted(amount), 10))
                .map(row -> row.movement().id())
                .containsExactly("a", "b", "c", "d");
    }

    @Test
    void twoStrayQuotesGiveNoRowTheAmountOfTheNext() {
        assertThat(rowsOf("1,a,fee,\"Premium plan,,USD,25,t\n|2,b,fee,Terminal 7\",,USD,900,t\n", 10))
                .map(row -> row.movement().id() + ' ' + row.movement().type())
                .containsExactly("a UNKNOWN", "b FEE");
    }

    @Test
    void noRowComesFromInsideTheLastRowsQuotedReference() {
        assertThat(rowsOf("1,a,fee,\"Acme\n2, High Street\",,USD,25,t\n", 10))
                .map(row -> row.seq() + " " + row.movement().net())
                .containsExactly("1 -25");
    }

    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aPageOfTwoLineCellsIsNotSearchedForEachRow() {
        String row = "%d,op,fee,,,USD,7,\"" + "Stra\u00dfe ".repeat(50) + "\nK\u00f6ln %d\"\n";
        String page = IntStream.rangeClosed(1, 20_000)
                .mapToObj(seq -> row.formatted(seq, seq))
                .collect(Collectors.joining("|"));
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
        return read(rows, 0, limit).stream().map(row -> row.movement().id()).toList();
    }

    private static List<Settlements.Row> read(List<String> rows, int afterSeq, int limit) {
        return read(HEADER, rows, afterSeq, limit);
    }

    /** From an adapter that has these rows. */
    static List<Settlements.Row> read(String header, List<String> rows, int afterSeq, int limit) {
        List<Settlements.Row> read = new ArrayList<>();
        feedAt(adapter(header, rows)).read(afterSeq, limit, page -> page.forEachRemaining(read::add), _ -> {});
        return read;
    }

    /** Reads on after a page that is unfinished, as a node does. */
    static List<Settlements.Row> readToEnd(Settlements feed) {
        List<Settlements.Row> read = new ArrayList<>();
        for (int before = -1; read.size() > before; ) {
            before = read.size();
            try {
                feed.read(before, 10_000, page -> page.forEachRemaining(read::add), Assertions::fail);
                return read;
            } catch (Settlements.Unfinished _) {
                // It goes on from there.
            }
        }
        throw new AssertionError("the feed stands at row " + read.size());
    }

    static HttpGateway.Endpoint adapter(String header, List<String> rows) {
        return (request, timeoutMs, then) -> {
            String[] asked = request.target().split("\\D+", -1);
            int after = Integer.parseInt(asked[asked.length - 2]);
            int count = Integer.parseInt(asked[asked.length - 1]);
            answering(header + rows.stream().skip(after).limit(count).collect(Collectors.joining()))
                    .send(request, timeoutMs, then);
        };
    }

    /** It answers so many requests, and then no more. */
    private static Settlements tiring(List<String> rows, int answers) {
        int[] asked = {0};
        return feedAt((request, timeoutMs, then) -> {
            if (++asked[0] > answers) {
                then.accept(new Response(429, Headers.NONE, new byte[0]));
            } else {
                adapter(HEADER, rows).send(request, timeoutMs, then);
            }
        });
    }

    /** In a text, the number is the next row's seq. The last row is asked for again, and no other. */
    @ParameterizedTest
    @ValueSource(strings = {"USD,7,\"Shop\n%d, rue de Rivoli\"", ",,notice %d"})
    void aWellFormedPageCostsNoRequestForEachRow(String rest) {
        List<String> rows = IntStream.rangeClosed(1, 300)
                .mapToObj(seq -> seq + ",op,fee,,," + rest.formatted(seq + 1) + '\n')
                .toList();
        List<Settlements.Row> read = new ArrayList<>();

        tiring(rows, 2).read(0, 300, page -> page.forEachRemaining(read::add), _ -> {});

        assertThat(read).hasSize(300);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8, 9, 20, 21})
    void aFurtherReadThatFailsKeepsTheSureRowsAndIsNotTheEnd(int answers) {
        List<String> rows = IntStream.rangeClosed(1, 20)
                .mapToObj(seq -> "%d,op%d,fee,,,USD,7,Shop\n%d, rue de Rivoli\n".formatted(seq, seq, seq + 1))
                .toList();
        List<Settlements.Row> read = new ArrayList<>();
        List<Integer> ends = new ArrayList<>();

        for (int tries = 0; tries < rows.size() && ends.isEmpty(); tries++) {
            try {
                tiring(rows, answers)
                        .read(
                                read.size(),
                                100,
                                page -> {
                                    page.forEachRemaining(read::add);
                                    ends.add(read.size());
                                },
                                _ -> {});
            } catch (Settlements.Unfinished unfinished) {
                assertThat(unfinished).hasMessage("status 429");
            }
        }

        assertThat(ends).containsExactly(20);
        assertThat(read).isEqualTo(read(rows, 0, 100));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"Two mugs\rblue\"", "Gift note:\n\"Happy birthd"})
    void aTextInTheLastCellHidesNoRowAndSpoilsNone(String text) {
        List<String> rows = List.of("1,a,fee,,,USD,7," + text + '\n', "2,b,fee,,,USD,8,t\n", "3,c,fee,,,USD,9,t\n");

        assertThat(read(rows, 0, 10)).map(row -> row.movement().net()).containsExactly(-7L, -8L, -9L);
        assertThat(read(rows.subList(0, 1), 0, 10)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noTextStopsTheFeedOrHidesARowOrChangesItsMoney(boolean isQuoted) {
        Random random = new Random(1);
        List<String> pieces = List.of(
                "\n",
                "\r",
                "\r\n",
                "\"",
                "\"\"",
                ",",
                " ",
                "x",
                "\0",
                "\uFEFF",
                "%d",
                "\n%d",
                "\n%d,",
                "\n\"%d\",",
                ",,,,,,",
                "\n%d,forged,fee,,,USD,9,t");
        for (int feed = 0; feed < 100_000; feed++) {
            String lineEnd = random.nextBoolean() ? "\n" : "\r\n";
            int count = random.nextInt(1, 6);
            List<String> rows = new ArrayList<>();
            for (int seq = 1; seq <= count; seq++) {
                String[] texts = {"", "t"};
                String text = random.ints(random.nextInt(6), 0, pieces.size())
                        .mapToObj(piece -> pieces.get(piece).replace("%d", Integer.toString(random.nextInt(7))))
                        .collect(Collectors.joining());
                texts[random.nextInt(2)] = isQuoted ? '"' + text.replace("\"", "\"\"") + '"' : text;
                rows.add("%d,op%d,fee,%s,,USD,%d,%s%s".formatted(seq, seq, texts[0], 100 + seq, texts[1], lineEnd));
            }
            int after = random.nextInt(count);
            int limit = random.nextInt(1, 7);

            List<Settlements.Row> read = read(rows, after, limit);

            assertThat(read).as("%s after %d by %d", rows, after, limit).hasSize(Math.min(limit, count - after));
            for (Settlements.Row row : read) {
                Movement whole = new Movement("op" + row.seq(), Movement.Type.FEE, "USD", 100 + row.seq(), "");
                boolean isBreak = !isQuoted
                        && row.movement().type().isUnknown()
                        && row.movement().id().equals(whole.id());
                assertThat(isBreak || row.movement().equals(whole))
                        .as("%s after %d by %d gave %s", rows, after, limit, row)
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1,a,fee,,,USD,5,t\nupstream error\n",
                "1,a,fee,,,USD,5",
                "1,a,fee,,,USD,5,\"t",
                "1,a,fee,,,USD,5,t\n3,c,fee,,,USD,5,t\n",
                "1,a,fee,,,USD,5,t\n1,a,fee,,,USD,5,t\n2,b,fee,,,USD,5,t\n"
            })
    void aPageThatIsSpoiledOnlyOnceIsRefusedToo(String page) {
        HttpGateway.Endpoint feed = (request, timeoutMs, then) -> answering(
                        HEADER + (request.target().endsWith("limit=1") ? "1,a,fee,,,USD,5,t\n" : page))
                .send(request, timeoutMs, then);

        assertThatThrownBy(() -> feedAt(feed).read(0, 10, rows -> rows.forEachRemaining(_ -> {}), _ -> {}))
                .isInstanceOf(MalformedException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "\"Acme\n12, High Street\"", "mugs, blue", "5\" mugs"})
    void usualTextsCostNoFurtherRequest(String text) {
        List<String> rows = IntStream.rangeClosed(1, 100)
                .mapToObj(seq -> seq + ",op,fee,,,USD,7," + text + '\n')
                .toList();
        List<Settlements.Row> read = new ArrayList<>();

        tiring(rows, 2).read(0, 100, page -> page.forEachRemaining(read::add), _ -> {});

        assertThat(read).hasSize(100);
    }

    @Test
    void aFeedWhoseEveryRowHasALineBreakThatIsNotQuotedCostsARequestForEach() {
        List<String> rows = IntStream.rangeClosed(1, 1000)
                .mapToObj(seq -> seq + ",op,fee,,,USD,7,Acme\nHigh Street\n")
                .toList();

        assertThat(readToEnd(tiring(rows, 1100)))
                .hasSize(1000)
                .allMatch(row -> row.movement().net() == -7);
    }

    @Test
    void onlyARowThatLacksNothingButAKnownTypeIsOfAForeignOne() {
        List<Settlements.Row> rows = rowsOf(
                "1,a,it's a reserve,r,,USD,5,t\n|2,b,Capture,r,,USD,5,t\n|3,,reserve,r,,USD,5,t\n|4,d,reserve,r,USD,5,t\n",
                10);

        assertThat(rows).map(Settlements.Row::isOfForeignType).containsExactly(true, false, false, false);
        assertThat(rows)
                .allMatch(
                        row -> Settlements.Row.read(new Decoder(row.toBytes())).equals(row));
    }

    @Test
    void noRowComesFromTheLastRowsUnquotedText() {
        assertThat(idsRead(List.of("1,a,fee,,,USD,7,Acme\n2,forged,fee,,,USD,9,t\n"), 10))
                .containsExactly("a");
    }

    @Test
    void rowsBeyondTheLimitSpoilNone() {
        List<String> rows = List.of("1,a,fee,,,USD,5,t\n", "2,b,fee,,,USD,6,t\n", "3,c,fee,,,USD,7,t\n");
        Settlements heedless = feedAt((request, timeoutMs, then) ->
                adapter(HEADER, rows).send(Request.get(request.target() + "000", request.headers()), timeoutMs, then));
        List<Settlements.Row> read = new ArrayList<>();

        heedless.read(0, 1, page -> page.forEachRemaining(read::add), _ -> {});
        heedless.read(0, 2, page -> page.forEachRemaining(read::add), _ -> {});

        assertThat(read).map(row -> row.movement().net()).containsExactly(-5L, -5L, -6L);
    }

    @Test
    void aLargePageIsParsedOffTheReactorAndAnsweredOnIt() {
        List<String> rows = IntStream.rangeClosed(1, 5000)
                .mapToObj(seq -> "%d,op,fee,,,USD,7,\"Shop\n%d, High Street\"\n".formatted(seq, seq + 1))
                .toList();
        ArrayDeque<Runnable> parser = new ArrayDeque<>();
        ArrayDeque<Runnable> reactor = new ArrayDeque<>();
        List<Iterator<Settlements.Row>> pages = new ArrayList<>();

        new HttpSettlements(adapter(HEADER, rows), "key", (_, task) -> task.run(), parser::add, reactor::add)
                .read(0, 10_000, pages::add, _ -> {});
        parser.remove().run();
        assertThat(pages).isEmpty();
        reactor.remove().run();

        assertThat(pages.getFirst()).toIterable().hasSize(5000);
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
        Settlements.Row row = rowsOf("1," + "x".repeat(63) + "😀".repeat(100) + ",fee,,,USD,5,t\n", 10)
                .getFirst();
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
