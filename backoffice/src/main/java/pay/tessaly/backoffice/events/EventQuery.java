package pay.tessaly.backoffice.events;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.part.PartTag;

/** What can be read of a shard's events. */
public sealed interface EventQuery extends Encodable {
    record From(long position, int limit) implements EventQuery {}

    /** Gives an {@link EventsEnd}. */
    record End() implements EventQuery {}

    /** Gives a list of {@link Delivery.Status}. */
    record Deliveries() implements EventQuery {}

    @Override
    default void write(Encoder out) {
        out.number(PartTag.WEBHOOKS.number());
        switch (this) {
            case From(long position, int limit) ->
                out.number(0).number(position).number(limit);
            case End() -> out.number(1);
            case Deliveries() -> out.number(2);
        }
    }

    /** Reads what follows the part's tag. */
    static EventQuery read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new From(in.number(), in.count());
            case 1 -> new End();
            case 2 -> new Deliveries();
            default -> throw MalformedException.unknown("event query", tag);
        };
    }
}
