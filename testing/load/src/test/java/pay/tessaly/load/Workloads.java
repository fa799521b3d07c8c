package pay.tessaly.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import pay.tessaly.load.workload.Workload;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A small workload that tests vary. */
public final class Workloads {
    public static final String SMALL = """
            {"seed": 1, "duration_s": 10, "arrival": [{"at_s": 0, "rate": 1}],
             "sellers": {"count": 1000, "zipf_s": 0.8}, "cart_sizes": {"2": 0.5, "4": 0.5},
             "amount": {"median_minor": 2500, "sigma": 0.9}, "currencies": {"USD": 0.9, "eur": 0.1}}
            """;

    private Workloads() {}

    /** The small workload with some top-level fields replaced. */
    public static Workload with(String fields) {
        ObjectNode file = (ObjectNode) JsonMapper.shared().readTree(SMALL);
        file.setAll((ObjectNode) JsonMapper.shared().readTree("{" + fields + "}"));
        return Workload.parse(file.toString().getBytes(UTF_8));
    }
}
