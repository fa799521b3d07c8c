package pay.tessaly.engine.trace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpanLogTest {
    private final SpanLog log = new SpanLog(1000);

    private void add(int from, int to) {
        for (int number = from; number < to; number++) {
            log.add(new Span(new SpanContext("t", number, true), 1, Span.Kind.INTERNAL, "s", 0, 0, "", 0));
        }
    }

    @Test
    void aReaderGetsEachSpanOnce() {
        add(0, 2);
        long position = log.from(0).next();
        add(2, 3);

        assertThat(log.from(position).spans())
                .extracting(span -> span.context().spanId())
                .containsExactly(2L);
        assertThat(log.from(position + 1).spans()).isEmpty();
    }

    @Test
    void aSlowReaderIsToldWhatItMissed() {
        add(0, SpanLog.CAPACITY + 7);

        SpanLog.Page page = log.from(0);

        assertThat(page.lost()).isEqualTo(7);
        assertThat(page.spans()).hasSize(SpanLog.CAPACITY);
        assertThat(page.spans().getFirst().context().spanId()).isEqualTo(7);
    }

    @Test
    void aPositionOfAnotherRunStartsAtTheBeginning() {
        add(0, 2);

        assertThat(log.from(5).spans()).hasSize(2);
        assertThat(log.from(5000).spans()).hasSize(2);
    }
}
