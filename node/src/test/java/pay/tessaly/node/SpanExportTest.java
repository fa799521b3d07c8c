package pay.tessaly.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;

class SpanExportTest {
    @Test
    void aHeaderMayHoldALongToken() {
        String token = "a.b%3D".repeat(10_000);

        assertThat(SpanExport.Collector.of(URI.create("http://localhost"), "authorization=" + token)
                        .headers())
                .containsEntry("authorization", "a.b=".repeat(10_000));
    }
}
