package pay.tessaly.simulation.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class AmendmentsTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # version and refunded as shown, the same in the event, the refund of 7, whether that explains it
            6, 7, 5, 0, refund.succeeded,  '',               true
            5, 0, 6, 7, refund.succeeded,  '',               true
            7, 0, 5, 0, refund.failed,     declined,         true
            5, 7, 6, 0, refund.succeeded,  '',               false
            5, 7, 5, 0, refund.succeeded,  '',               false
            7, 7, 5, 0, refund.succeeded,  '',               false
            6, 0, 5, 0, refund.succeeded,  '',               false
            6, 8, 5, 0, refund.succeeded,  '',               false
            6, 9, 5, 2, refund.succeeded,  '',               false
            6, 7, 5, 0, refund.failed,     exceeds_captured, false
            6, 7, 5, 0, chargeback.booked, '',               false
            """)
    void onlyTheFeedsChangesExplainADifference(
            int version,
            int refunded,
            int toldVersion,
            int toldRefunded,
            String type,
            String reason,
            boolean explains) {
        String change = "{\"checkout\": \"c\", \"seller\": \"s\", \"amount\": 7, \"reason\": \"%s\"}".formatted(reason);
        List<JsonNode> events =
                List.of(event("checkout.completed", checkout(toldVersion, toldRefunded)), event(type, change));
        assertThat(Amendments.explain(JsonMapper.shared().readTree(checkout(version, refunded)), events, false))
                .isEqualTo(explains);
    }

    private static String checkout(int version, int refunded) {
        return "{\"id\": \"c\", \"version\": %d, \"refunded\": %d, \"legs\": [{\"seller\": \"s\", \"refunded\": %2$d}]}"
                .formatted(version, refunded);
    }

    private static JsonNode event(String type, String data) {
        return JsonMapper.shared().readTree("{\"type\": \"%s\", \"data\": %s}".formatted(type, data));
    }
}
