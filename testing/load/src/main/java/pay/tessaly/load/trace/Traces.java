package pay.tessaly.load.trace;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** The traces of one part of a run. A trace's id is the part's prefix, and then the number of its checkout. */
public final class Traces {
    private static final HexFormat HEX = HexFormat.of();
    private static final String SHOPPERS_SPAN = HEX.toHexDigits(1L);

    private final String prefix;
    private final Map<Integer, List<Span>> byCheckout = new HashMap<>();
    private final Map<Integer, NodeClock> clocks = new HashMap<>();
    private final Map<Integer, String> positions = new HashMap<>();

    /** @param unique no other part or run has it */
    public Traces(long unique) {
        prefix = HEX.toHexDigits(unique | Long.MIN_VALUE);
    }

    /** The header for a traced checkout's requests. */
    public String traceParent(int checkout) {
        return "00-" + prefix + HEX.toHexDigits((long) checkout) + '-' + SHOPPERS_SPAN + "-01";
    }

    /** Where to ask a node for the spans that it has yet to give. */
    public synchronized String nextTarget(int node) {
        return "/v1/node/spans?trace=" + prefix + "&after=" + positions.getOrDefault(node, "0");
    }

    /** Takes the node's answer to that. */
    public synchronized void learn(int node, long askedUs, JsonNode answer, long answeredUs) {
        NodeClock clock = clocks.getOrDefault(node, new NodeClock())
                .observe(askedUs, answer.required("now_us").longValue(), answeredUs);
        clocks.put(node, clock);
        positions.put(node, answer.required("next").stringValue());
        for (JsonNode span : answer.required("spans")) {
            Span.Name name = Span.Name.of(span.required("name").stringValue());
            String traceId = span.required("trace_id").stringValue();
            if (name != Span.Name.OTHER) {
                byCheckout
                        .computeIfAbsent(
                                (int) HexFormat.fromHexDigitsToLong(traceId, prefix.length(), traceId.length()),
                                _ -> new ArrayList<>())
                        .add(new Span(
                                name,
                                HexFormat.fromHexDigitsToLong(
                                        span.required("span_id").stringValue()),
                                HexFormat.fromHexDigitsToLong(
                                        span.required("parent_id").stringValue()),
                                node,
                                clock,
                                span.required("start_us").longValue(),
                                span.required("end_us").longValue()));
            }
        }
    }

    /** See {@link CriticalPath#waitOf}. */
    public synchronized Optional<TracedWait> waitOf(
            int checkout, long scheduledUs, long seenFinalUs, long gatewayWorkedUs) {
        return new CriticalPath(byCheckout.getOrDefault(checkout, List.of()))
                .waitOf(scheduledUs, seenFinalUs, gatewayWorkedUs);
    }
}
