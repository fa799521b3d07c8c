package pay.tessaly.cluster.directory;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;

/**
 * What a node's heartbeat says of its release.
 *
 * @param supports the newest level that it can work at
 * @param requires the oldest build that it talks to
 */
public record Build(FeatureLevel supports, FeatureLevel requires) implements Encodable {
    /** All that is known of a member that this build doesn't hear: it is turned away if it is below the floor. */
    Build atFloor() {
        return new Build(supports.floor(), supports.floor());
    }

    /** What holds for both. */
    Build and(Build other) {
        return new Build(
                supports.atLeast(other.supports) ? other.supports : supports,
                requires.atLeast(other.requires) ? other.requires : requires);
    }

    @Override
    public void write(Encoder out) {
        out.number(supports.number()).number(requires.number());
    }

    static Build read(Decoder in) {
        return new Build(FeatureLevel.sharedWith(in.number()), FeatureLevel.of(in.number()));
    }
}
