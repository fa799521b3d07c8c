package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.engine.gateway.FeedReadingTest.HEADER;
import static pay.tessaly.engine.gateway.FeedReadingTest.adapter;
import static pay.tessaly.engine.gateway.FeedReadingTest.answering;
import static pay.tessaly.engine.gateway.FeedReadingTest.feedAt;
import static pay.tessaly.engine.gateway.FeedReadingTest.read;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.MalformedException;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Answers of the feed that may have broken off, and the further reads that they need. */
class BrokenOffPagesTest {
    /** An adapter may work a row's time out anew for each answer. */
    @ParameterizedTest
    @CsvSource({"'2599,2027-01-07T09:30:00.00%dZ', true", "'259%d,2027-01-07T09:30:00.000Z', false"})
    void aRowVouchesForItsPageThoughOnlyItsTimeDiffers(String ending, boolean vouches) {
        int[] requests = {0};
        HttpGateway.Endpoint feed = (request, timeoutMs, then) -> {
            String own = ending.formatted(requests[0]++ % 10);
            List<String> rows = IntStream.rangeClosed(1, 3)
                    .mapToObj(seq -> "%d,op%d,fee,,,USD,%s\n".formatted(seq, seq, own))
                    .toList();
            adapter(HEADER, rows).send(request, timeoutMs, then);
        };

        feedAt(feed).read(0, 3, _ -> {}, _ -> {});

        assertThat(requests[0] == 2).isEqualTo(vouches);
    }

    /** Each of the read's answers is cut in turn, at each byte. With a length, the cut is before the end of a row's amount. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void anAnswerThatBreaksOffGivesNoWrongRowAndNoEnd(boolean isEndedByClose, boolean isAmountLast) {
        String header = isAmountLast ? HEADER.replace(",created_at", "") : HEADER;
        List<String> rows = IntStream.rangeClosed(1, 3)
                .mapToObj(seq -> "%d,op%d,fee,,,USD,2599%s\n".formatted(seq, seq, isAmountLast ? "" : ",today"))
                .toList();
        for (int limit = 1; limit <= 4; limit++) {
            List<Settlements.Row> whole = read(header, rows, 0, limit);
            int length = (header + String.join("", rows)).length();
            for (int cut = 0; cut < 2 * length; cut++) {
                int keptBytes = cut / 2;
                int[] wholeAnswers = {cut % 2};
                HttpGateway.Endpoint feed =
                        (request, timeoutMs, then) -> adapter(header, rows).send(request, timeoutMs, answer -> {
                            String body = answer.bodyText();
                            boolean isInRow = keptBytes > header.length()
                                    && keptBytes < body.length()
                                    && !body.substring(keptBytes - 1, keptBytes + 1)
                                            .contains("\n");
                            boolean isInMoney =
                                    isInRow && !body.substring(0, keptBytes).matches("(?s).*2599,[a-z]*");
                            if (wholeAnswers[0]-- == 0 && (isEndedByClose || isInMoney)) {
                                body = body.substring(0, Math.min(keptBytes, body.length()));
                            }
                            then.accept(new Response(
                                    200,
                                    isEndedByClose ? Headers.of(Response.ENDED_BY_CLOSE, "true") : Headers.NONE,
                                    body.getBytes(UTF_8)));
                        });
                List<Settlements.Row> read = new ArrayList<>();
                boolean[] hasEnded = {false};
                try {
                    feedAt(feed)
                            .read(
                                    0,
                                    limit,
                                    page -> {
                                        page.forEachRemaining(read::add);
                                        hasEnded[0] = true;
                                    },
                                    _ -> {});
                } catch (MalformedException | Settlements.Unfinished _) {
                    // It is read again.
                }

                assertThat(read)
                        .as("%d rows, cut to %d bytes", limit, keptBytes)
                        .isEqualTo(hasEnded[0] || isEndedByClose ? whole : whole.subList(0, read.size()));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFeedWhosePagesEndWithoutALineBreakIsReadWhileItGrows(boolean heedsLimit) {
        int[] asked = {0};
        HttpGateway.Endpoint feed = (request, timeoutMs, then) -> {
            String[] numbers = request.target().split("\\D+", -1);
            String rows = IntStream.rangeClosed(Integer.parseInt(numbers[numbers.length - 2]) + 1, 3 + asked[0]++)
                    .limit(heedsLimit ? Integer.parseInt(numbers[numbers.length - 1]) : Integer.MAX_VALUE)
                    .mapToObj(seq -> seq + ",op,fee,,,USD,7")
                    .collect(Collectors.joining("\n"));
            answering(HEADER.replace(",created_at", "") + rows).send(request, timeoutMs, then);
        };
        List<Settlements.Row> read = new ArrayList<>();

        feedAt(feed).read(0, 10, page -> page.forEachRemaining(read::add), _ -> {});

        assertThat(read).hasSizeGreaterThan(3).allMatch(row -> row.movement().net() == -7);
    }

    /** As under a rate limit that allows no burst, a request is answered only if the reader has paused since the last. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aFeedThatRefusesEveryRequestThatFollowsAnotherAtOnceIsReadToItsEnd(
            boolean isEndedByClose, boolean isAmountLast) {
        String header = isAmountLast ? HEADER.replace(",created_at", "") : HEADER;
        List<String> rows = IntStream.rangeClosed(1, 3)
                .mapToObj(seq -> seq + ",op,fee,,,USD,7" + (isAmountLast ? "\n" : ",t\n"))
                .toList();
        int[] asked = {0};
        Settlements feed = new HttpSettlements(
                (request, timeoutMs, then) -> adapter(header, rows)
                        .send(
                                request,
                                timeoutMs,
                                answer -> then.accept(new Response(
                                        asked[0]++ == 0 ? 200 : 429,
                                        isEndedByClose ? Headers.of(Response.ENDED_BY_CLOSE, "true") : Headers.NONE,
                                        answer.bodyText().stripTrailing().getBytes(UTF_8)))),
                "key",
                (_, task) -> {
                    asked[0] = 0;
                    task.run();
                });
        List<Settlements.Row> read = new ArrayList<>();

        feed.read(0, 10, page -> page.forEachRemaining(read::add), _ -> {});

        assertThat(read).hasSize(3).isEqualTo(read(header, rows, 0, 10));
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, 5000, 60_000})
    void aFeedThatAnswersOneRequestInEachPeriodIsReadToItsEnd(long periodMs) {
        List<String> rows = List.of("1,a,fee,,,USD,5,t\n", "2,b,fee,,,USD,6,t\n");
        long[] leftMs = {0};
        Settlements feed = new HttpSettlements(
                (request, timeoutMs, then) -> {
                    if (leftMs[0] > 0) {
                        then.accept(new Response(429, Headers.NONE, new byte[0]));
                    } else {
                        leftMs[0] = periodMs;
                        adapter(HEADER, rows).send(request, timeoutMs, then);
                    }
                },
                "key",
                (pauseMs, task) -> {
                    leftMs[0] -= pauseMs;
                    task.run();
                });

        assertThat(FeedReadingTest.readToEnd(feed)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 400})
    void aPageThatTheAdapterHasCappedIsNotTheEnd(int cap) {
        for (int count : List.of(1, cap - 1, cap, cap + 1, 3 * cap, 1000)) {
            List<String> rows = IntStream.rangeClosed(1, count)
                    .mapToObj(seq -> seq + ",op,fee,,,USD,7,t\n")
                    .toList();
            Settlements feed = feedAt((request, timeoutMs, then) -> {
                String[] target = request.target().split("limit=", -1);
                String capped = target[0] + "limit=" + Math.min(cap, Integer.parseInt(target[1]));
                adapter(HEADER, rows).send(Request.get(capped, request.headers()), timeoutMs, then);
            });

            assertThat(FeedReadingTest.readToEnd(feed)).hasSize(count);
        }
    }

    @Test
    void anAnswerThatIsCutInItsHeaderSpoilsNoRowOfAnother() {
        List<String> rows = List.of("1,a,fee,,,USD,5,t\n", "2,b,fee,,,USD,6,t\n");
        List<Settlements.Row> read = new ArrayList<>();

        feedAt((request, timeoutMs, then) -> (request.target().contains("after=2")
                                ? answering(HEADER.substring(0, HEADER.indexOf(",created_at")))
                                : adapter(HEADER, rows))
                        .send(request, timeoutMs, then))
                .read(0, 10, page -> page.forEachRemaining(read::add), _ -> {});

        assertThat(read).extracting(row -> row.movement().net()).containsExactly(-5L, -6L);
    }

    @Test
    void aPageThatAProxyHasCutBetweenRowsAndGivenALengthIsNotTheEnd() {
        List<String> rows = List.of("1,a,fee,,,USD,5,t\n", "2,b,fee,,,USD,6,t\n");
        int[] asked = {0};
        List<Settlements.Row> read = new ArrayList<>();

        feedAt((request, timeoutMs, then) -> adapter(HEADER, rows.subList(0, asked[0]++ == 0 ? 1 : 2))
                        .send(request, timeoutMs, then))
                .read(0, 10, page -> page.forEachRemaining(read::add), _ -> {});

        assertThat(read).hasSize(2);
    }
}
