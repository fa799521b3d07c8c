package pay.tessaly.backoffice.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

class BacklogTest {
    @Test
    void staysSmallAndForgetsNothing() {
        List<Long> failed = new Random(1).longs(5000, 0, 1 << 30).boxed().toList();
        Backlog backlog = new Backlog();
        failed.forEach(backlog::add);
        Encoder saved = new Encoder();
        backlog.write(saved);

        Backlog loaded = Backlog.read(new Decoder(saved.toBytes()));
        List<Backlog.Span> spans = new ArrayList<>();
        while (!loaded.isEmpty()) {
            spans.add(loaded.takeFrom(0));
        }
        assertThat(spans).hasSize(Backlog.MAX_SPANS).allMatch(span -> failed.contains(span.from()));
        assertThat(failed).allMatch(at -> spans.stream().anyMatch(span -> span.from() <= at && at < span.until()));
    }
}
