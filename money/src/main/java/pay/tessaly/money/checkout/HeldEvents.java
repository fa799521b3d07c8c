package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/** The events of late facts that were booked before their leg or refund had ended. Each follows that end's own event. Since V0_6. */
public final class HeldEvents {
    private static final int HELD = 1;

    /** @param event the value of its record */
    private record Held(String saga, String seller, byte[] event) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.text(saga).text(seller).bytes(event);
        }

        static Held read(Decoder in) {
            return new Held(in.text(), in.text(), in.bytes());
        }
    }

    private final Orchestrator shard;
    private final ShardHistory history;
    private final Map<String, List<Held>> bySaga = new TreeMap<>();

    HeldEvents(Orchestrator shard, ShardHistory history) {
        this.shard = shard;
        this.history = history;
    }

    /** Returns whether it has taken the event. */
    public boolean holdIfEarly(String sagaKey, String seller, Encodable event) {
        Saga saga = shard.level().atLeast(FeatureLevel.V0_6) && shard.isInMemory(sagaKey) ? shard.find(sagaKey) : null;
        boolean isEarly = saga != null && !hasEnded(saga, seller);
        if (isEarly) {
            add(new Held(sagaKey, seller, event.toBytes()));
        }
        return isEarly;
    }

    private static boolean hasEnded(Saga saga, String seller) {
        if (saga instanceof Checkout checkout) {
            int leg = checkout.order().legOf(seller);
            return (leg == CheckoutSteps.NO_LEG && !checkout.steps.oneCapture) || checkout.hasEnded(leg);
        }
        return saga.isFinal();
    }

    private void add(Held held) {
        bySaga.computeIfAbsent(held.saga, _ -> new ArrayList<>()).add(held);
    }

    /** Must follow the records of each change that can end the saga or a leg. */
    void release(Saga saga) {
        List<Held> all = bySaga.isEmpty() ? null : bySaga.remove(saga.key());
        if (all == null) {
            return;
        }
        for (Held held : all) {
            if (hasEnded(saga, held.seller)) {
                history.append(
                        Stored.LATE_FACT_EVENT, ShardHistory.NO_KEY, out -> out.raw(held.event, 0, held.event.length));
            } else {
                add(held);
            }
        }
    }

    /** Only at the end of a section, since it writes nothing if none is held. */
    void write(Predicate<String> ofCheckout, Encoder out) {
        List<Held> some = bySaga.values().stream()
                .flatMap(List::stream)
                .filter(held -> ofCheckout.test(Stored.idIn(held.saga)))
                .toList();
        TaggedFields.writeIfAny(out)
                .nested(HELD, some.isEmpty() ? null : to -> to.list(some, Held::write))
                .end();
    }

    void handOver(Predicate<String> ofCheckout, Encoder out) {
        write(ofCheckout, out);
        bySaga.keySet().removeIf(key -> ofCheckout.test(Stored.idIn(key)));
    }

    void load(Decoder in) {
        List<Held> some = TaggedFields.readIfAny(in, HELD).nested(HELD, list -> list.list(Held::read));
        if (some != null) {
            some.forEach(this::add);
        }
    }
}
