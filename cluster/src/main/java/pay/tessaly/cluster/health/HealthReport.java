package pay.tessaly.cluster.health;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * One node's health, as others are told of it.
 *
 * @param impaired it fails a check that most nodes pass, or lately did, and so shouldn't lead
 */
public record HealthReport(boolean impaired, List<Failure> failures) implements Encodable {
    /** Fails while two processes hold a node's name. */
    public static final String NAME_CHECK = "name";

    /** Fails while one of a node's shards is known to have lost commits. */
    public static final String ROLLBACK_CHECK = "rollback";

    /** Fails while a shard that the node leads waits for a gateway's feed after a restart. Another leader would wait too, so it impairs no node. */
    public static final String COMPARISON_CHECK = "comparison";

    public static final HealthReport HEALTHY = new HealthReport(false, List.of());

    /** @param detail what is wrong, for an operator */
    public record Failure(String check, String detail) {}

    public boolean fails(String check) {
        return failures.stream().anyMatch(failure -> failure.check.equals(check));
    }

    /** The failures that may be the node's own fault. */
    List<Failure> faults() {
        return failures.stream()
                .filter(failure -> !failure.check.equals(COMPARISON_CHECK))
                .toList();
    }

    @Override
    public void write(Encoder out) {
        out.flag(impaired)
                .list(failures, (failure, to) -> to.text(failure.check).text(failure.detail));
    }

    public static HealthReport read(Decoder in) {
        return new HealthReport(in.flag(), in.list(from -> new Failure(from.text(), from.text())));
    }
}
