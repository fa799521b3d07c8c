package pay.tessaly.money.checkout;

import static pay.tessaly.money.checkout.CheckoutCommand.WAKE_AT_GATEWAY;
import static pay.tessaly.money.checkout.CheckoutCommand.WAKE_DUE;
import static pay.tessaly.money.checkout.CheckoutCommand.WAKE_URGENT;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.saga.SagaBytes;
import pay.tessaly.money.saga.WakeQueue;

/**
 * Which parked checkouts one command may bring into memory.
 *
 * @param limit it looks at this many deadlines at most
 * @param room a mixed queue has none
 */
public record Waking(WakeQueue queue, int limit, SagaBytes.Limits room) {
    FeatureLevel since() {
        if (!queue.isMixed()) {
            return FeatureLevel.V0_8;
        }
        return queue.urgent() ? FeatureLevel.V0_4 : FeatureLevel.V0_3;
    }

    void write(Encoder out) {
        if (queue.isMixed()) {
            out.number(queue.urgent() ? WAKE_URGENT : WAKE_DUE).number(limit);
        } else {
            queue.write(out.number(WAKE_AT_GATEWAY));
            out.number(limit).number(room.allBytes()).number(room.ownBytes());
        }
    }

    static Waking read(int tag, Decoder in) {
        return tag == WAKE_AT_GATEWAY
                ? new Waking(WakeQueue.read(in), in.count(), new SagaBytes.Limits(in.number(), in.number()))
                : new Waking(WakeQueue.mixed(tag == WAKE_URGENT), in.count(), SagaBytes.Limits.NONE);
    }
}
