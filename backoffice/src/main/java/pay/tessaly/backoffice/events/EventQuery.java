package pay.tessaly.backoffice.events;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.part.PartTag;

/** What can be read of a shard's events. */
public sealed interface EventQuery extends Encodable {
    /**
     * The types of {@link EventTypes#BEFORE_0_5} have a short form, which release 0.6 sends too.
     *
     * @param types from V0_8 on, none stands for every type that the shard has
     */
    record From(long position, int limit, List<String> types) implements EventQuery {}

    /** Gives an {@link EventsEnd}. */
    record End() implements EventQuery {}

    /** Gives a list of {@link Delivery.Status}. */
    record Deliveries() implements EventQuery {}

    @Override
    default void write(Encoder out) {
        out.number(PartTag.WEBHOOKS.number());
        switch (this) {
            case From(long position, int limit, List<String> types)
            when types.equals(EventTypes.BEFORE_0_5) ->
                out.number(0).number(position).number(limit);
            case From(long position, int limit, List<String> types) ->
                out.number(3).number(position).number(limit).list(types, (type, to) -> to.text(type));
            case End() -> out.number(1);
            case Deliveries() -> out.number(2);
        }
    }

    /** Reads what follows the part's tag. */
    static EventQuery read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new From(in.number(), in.count(), EventTypes.BEFORE_0_5);
            case 1 -> new End();
            case 2 -> new Deliveries();
            case 3 -> new From(in.number(), in.count(), in.list(Decoder::text));
            default -> throw MalformedException.unknown("event query", tag);
        };
    }
}
