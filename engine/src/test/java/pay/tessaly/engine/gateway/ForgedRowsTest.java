package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.engine.gateway.FeedReadingTest.HEADER;
import static pay.tessaly.engine.gateway.FeedReadingTest.adapter;
import static pay.tessaly.engine.gateway.FeedReadingTest.feedAt;
import static pay.tessaly.engine.gateway.FeedReadingTest.readToEnd;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Users' texts that work together, in the last cell of an adapter that quotes nothing. */
class ForgedRowsTest {
    private int requests;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t|\"opens|closes\"\n3,forged,fee,,,USD,9,t|t|t",
                "t|t\n3,forged,fee,,,USD,9,\"opens|closes\"|t|t",
                "t|t\r\"3\",forged,fee,,,USD,9,t\r+04,forged,fee,,,USD,9,\"opens|t|closes\"|t",
                "t\n2,forged,fee,,,USD,9,t\n3,op3,fee,,,USD,7,t|t|t"
            })
    void textsThatHideARowAndImitateItChangeNoRow(String texts) {
        assertTrueRowsAreRead(List.of(texts.split("\\|", -1)));
    }

    @Test
    void norDoesAnyMixOfQuotesAndImitations() {
        Random random = new Random(1);
        List<String> pieces = List.of("\"", "\"", "t", "\n%d,forged,fee,,,USD,9,");
        for (int feed = 0; feed < 20_000; feed++) {
            assertTrueRowsAreRead(IntStream.rangeClosed(1, 5)
                    .mapToObj(seq -> random.ints(random.nextInt(3), 0, pieces.size())
                            .mapToObj(piece -> pieces.get(piece).formatted(seq + random.nextInt(2)))
                            .collect(Collectors.joining()))
                    .toList());
        }
    }

    /** Its page has the same bytes as a forged one. */
    @Test
    void anImitationThatIsRightlyQuotedCostsTwoRequests() {
        assertTrueRowsAreRead(IntStream.rangeClosed(1, 10_000)
                .mapToObj(seq -> seq == 500 ? imitationOf(501) : "t")
                .toList());

        assertThat(requests).isEqualTo(2 + 2);
    }

    @Test
    void aFeedOfOnlySuchRowsCostsAboutOneForEach() {
        assertTrueRowsAreRead(IntStream.rangeClosed(1, 1000)
                .mapToObj(seq -> imitationOf(seq + 1))
                .toList());

        assertThat(requests).isLessThan(1100);
    }

    private static String imitationOf(int seq) {
        return "\"\n" + seq + ",forged,fee,,,USD,9,t\"";
    }

    private void assertTrueRowsAreRead(List<String> texts) {
        List<String> ids = IntStream.rangeClosed(1, texts.size())
                .mapToObj(seq -> "op" + seq)
                .toList();
        HttpGateway.Endpoint adapter = adapter(
                HEADER,
                IntStream.range(0, texts.size())
                        .mapToObj(each -> "%d,%s,fee,,,USD,7,%s\n".formatted(each + 1, ids.get(each), texts.get(each)))
                        .toList());

        List<Settlements.Row> read = readToEnd(feedAt((request, timeoutMs, then) -> {
            requests++;
            adapter.send(request, timeoutMs, then);
        }));

        assertThat(read).as(texts::toString).map(row -> row.movement().id()).isEqualTo(ids);
    }
}
