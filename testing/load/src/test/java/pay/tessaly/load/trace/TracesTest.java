package pay.tessaly.load.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class TracesTest {
    private static final int CHECKOUT = 7;

    /** Name, id, parent, start and end, by the load's clock. The post to the slower ledger shard has the id 31. */
    private static final String FRONT = """
            PUT /v1/checkouts/{id},10,1,1,20
            GET /v1/checkouts/{id},11,1,30,1153""";

    private static final String LEADER = """
            queue,20,10,3,6
            commit,21,10,6,10
            checkout,22,10,6,1137
            gateway authorization,23,22,15,417
            gateway capture,24,22,424,700
            gateway capture,25,22,425,1028
            commit posting,26,22,1036,1045
            post,30,22,1050,1060
            post,31,22,1055,1105
            commit completed,27,22,1120,1136""";

    private static final String LEDGER = """
            queue,40,30,1051,1052
            commit,41,30,1052,1058
            queue,42,31,1066,1078
            commit,43,31,1078,1091""";

    private final Traces traces = new Traces(5);

    private void tell(int node, long aheadUs, long roundTripUs, String spans) {
        ObjectNode answer = JsonNodeFactory.instance
                .objectNode()
                .put("now_us", 5001 + aheadUs)
                .put("next", "9");
        ArrayNode list = answer.putArray("spans");
        spans.lines()
                .map(line -> line.split(","))
                .forEach(fields -> list.addObject()
                        .put("trace_id", traces.traceParent(CHECKOUT).substring(3, 35))
                        .put("name", fields[0])
                        .put("span_id", HexFormat.of().toHexDigits(Long.parseLong(fields[1])))
                        .put("parent_id", HexFormat.of().toHexDigits(Long.parseLong(fields[2])))
                        .put("start_us", Long.parseLong(fields[3]) + aheadUs)
                        .put("end_us", Long.parseLong(fields[4]) + aheadUs));
        traces.learn(node, 5000, answer, 5000 + roundTripUs);
    }

    @Test
    void theWaitIsDividedAlongTheSlowestPathWhateverTheNodesClocksShow() {
        tell(0, 0, 2, FRONT);
        tell(1, 9_000_000_000L, 800, LEADER);
        tell(1, 9_000_000_000L, 2, "");
        tell(2, -4000, 2, LEDGER);
        tell(2, -4000, 600, "");

        TracedWait wait = traces.waitOf(CHECKOUT, 0, 1171, 1000).orElseThrow();
        assertThat(wait.leader()).isEqualTo(1);
        assertThat(wait.hopsUs()).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18);
        assertThat(traces.nextTarget(1)).endsWith("after=9");
    }

    @Test
    void aTraceWithAGapIsLeftOut() {
        tell(0, 0, 2, FRONT);
        tell(1, 0, 2, LEADER);

        assertThat(traces.waitOf(CHECKOUT, 0, 1171, 1000)).isEmpty();
    }
}
