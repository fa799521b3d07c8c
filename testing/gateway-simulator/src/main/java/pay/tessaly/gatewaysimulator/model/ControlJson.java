package pay.tessaly.gatewaysimulator.model;

import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/** How the control API writes its records: names in snake case, missing numbers as 0, unknown fields refused. */
public final class ControlJson {
    /** Jackson's standard pool is one queue that all event loops contend for. */
    private static final JsonFactory BUFFERS_PER_THREAD = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    public static final JsonMapper MAPPER = JsonMapper.builder(BUFFERS_PER_THREAD)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private ControlJson() {}

    /** Says what is wrong with a document, in its own terms rather than Java's. */
    public static String explain(JacksonException error) {
        if (error.getCause() instanceof IllegalArgumentException invalid && invalid.getMessage() != null) {
            return invalid.getMessage();
        }
        if (error.getPath().isEmpty()) {
            return "the body is not a JSON object of the expected form";
        }
        String field = error.getPath().stream()
                .map(step -> Objects.requireNonNullElse(step.getPropertyName(), String.valueOf(step.getIndex())))
                .collect(Collectors.joining("."));
        return field + (error instanceof UnrecognizedPropertyException ? " is not a known field" : " is invalid");
    }
}
