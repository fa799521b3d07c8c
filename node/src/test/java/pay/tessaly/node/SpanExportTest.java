package pay.tessaly.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.engine.trace.Span;
import pay.tessaly.engine.trace.SpanContext;
import pay.tessaly.engine.trace.SpanLog;
import pay.tessaly.engine.trace.Tracer;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

class SpanExportTest {
    private static final URI URL = URI.create("http://localhost");
    private static final Pattern NAME = Pattern.compile("<<(\\w+)>>");

    private final SteppedLoop loop = new SteppedLoop();
    private final SpanLog log = new SpanLog(1);
    private final Tracer tracer = new Tracer(loop, log);
    private final List<String> taken = new ArrayList<>();
    private Function<List<String>, Response> judge = _ -> answer(200);
    private final SpanExport export = new SpanExport(Collector.of(URL, ""), this::collect, "n1", log, loop);

    private Response collect(byte[] message) {
        List<String> names = NAME.matcher(new String(message, ISO_8859_1))
                .results()
                .map((MatchResult name) -> name.group(1))
                .toList();
        Response answer = judge.apply(names);
        if (answer.status() == 200) {
            taken.addAll(names);
        }
        return answer;
    }

    private static Response answer(int status, String... headers) {
        return new Response(status, Headers.of(headers), new byte[0]);
    }

    private void span(String name) {
        tracer.end(tracer.start(new SpanContext("1".repeat(32), 1, true)), Span.Kind.INTERNAL, "<<" + name + ">>", "");
    }

    @ParameterizedTest
    @CsvSource({
        "0,true",
        "429,true",
        "502,true",
        "503,true",
        "504,true",
        "400,false",
        "401,false",
        "413,false",
        "500,false"
    })
    void onlySomeFailuresAreRepeated(int status, boolean isRepeated) {
        span("first");
        judge = _ -> answer(status);
        export.sendNew();
        span("second");
        judge = _ -> answer(200);
        export.sendNew();

        assertThat(taken).isEqualTo(isRepeated ? List.of("first", "second") : List.of("second"));
    }

    @Test
    void thePauseGrowsUnlessTheCollectorAsksForALongerOne() {
        span("first");
        judge = _ -> answer(503);
        long[] pausesMs = LongStream.generate(export::sendNew).limit(9).toArray();
        assertThat(pausesMs[0]).isBetween(1000L, 2000L);
        assertThat(pausesMs[8]).isBetween(4000L, 8000L);

        judge = _ -> answer(429, "retry-after", "30");
        assertThat(export.sendNew()).isEqualTo(30_000);
        judge = _ -> answer(200);
        assertThat(export.sendNew()).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCollectorWithALowLimitGetsEverySpan(boolean hangsUp) {
        List<String> names = IntStream.range(0, 3000).mapToObj(i -> "s" + i).toList();
        names.forEach(this::span);
        judge = batch -> batch.size() <= 100 ? answer(200) : hangsUp ? Response.NO_ANSWER : answer(413);
        for (int pass = 0; pass < 10; pass++) {
            export.sendNew();
        }

        assertThat(taken).isEqualTo(names);
    }

    @Test
    void oldSpansTakeNoNewOneWithThem() {
        span("old");
        loop.nowMs += 10_000;
        span("new");
        judge = batch -> answer(batch.contains("old") ? 400 : 200);
        export.sendNew();

        assertThat(taken).containsExactly("new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/", "/v1/traces", "/v1/traces/"})
    void theUrlMayHaveThePath(String end) {
        assertThat(Collector.of(URI.create(URL + "/otlp" + end), "").url()).hasPath("/otlp");
    }

    @Test
    void aHeaderMayHoldALongToken() {
        String token = "a.b%3D".repeat(10_000);

        assertThat(Collector.of(URL, "Authorization=" + token).headers().get("authorization"))
                .isEqualTo("a.b=".repeat(10_000));
    }
}
