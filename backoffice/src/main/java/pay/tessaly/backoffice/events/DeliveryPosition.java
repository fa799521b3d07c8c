package pay.tessaly.backoffice.events;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;

/** How far a webhook has got on one shard: it has acknowledged every event before {@code next} that isn't in the backlog. */
record DeliveryPosition(long next, Backlog backlog) {
    static DeliveryPosition at(long next) {
        return new DeliveryPosition(next, new Backlog());
    }

    /** All before this is acknowledged. */
    long acknowledged() {
        return backlog.firstOr(next);
    }

    void write(FeatureLevel level, Encoder out) {
        if (level.atLeast(FeatureLevel.V0_3)) {
            backlog.write(out.number(next));
        } else {
            out.number(acknowledged());
        }
    }

    static DeliveryPosition read(FeatureLevel level, Decoder in) {
        return new DeliveryPosition(in.number(), level.atLeast(FeatureLevel.V0_3) ? Backlog.read(in) : new Backlog());
    }
}
