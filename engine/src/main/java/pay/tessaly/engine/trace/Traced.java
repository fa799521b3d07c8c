package pay.tessaly.engine.trace;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;

/** Goes in front of a command, and names the spans that wait for it. The leader takes it off before the commit. Since V0_7. */
public final class Traced {
    private static final int TAG = 97;

    private Traced() {}

    public static Encodable of(Placement placement, List<SpanContext> parents, Encodable command) {
        return parents.isEmpty() || !placement.featureLevel().atLeast(FeatureLevel.V0_7)
                ? command
                : out -> command.write(out.number(TAG).list(parents, SpanContext::write));
    }

    /** Leaves the command itself. */
    public static List<SpanContext> take(Decoder command) {
        return command.startsWith(TAG) && command.number() == TAG ? command.list(SpanContext::read) : List.of();
    }
}
