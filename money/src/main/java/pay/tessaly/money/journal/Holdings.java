package pay.tessaly.money.journal;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;

/** What some ledger shards have at each gateway, in one currency. A list that ends early has nothing at the rest. */
public record Holdings(List<Long> byPlace) implements Encodable {
    public static final Holdings NONE = new Holdings(List.of());

    public static Holdings zero(int gateways) {
        return new Holdings(IntStream.range(0, gateways).mapToObj(_ -> 0L).toList());
    }

    public int gateways() {
        return byPlace.size();
    }

    public long at(int place) {
        return place < byPlace.size() ? byPlace.get(place) : 0;
    }

    public Holdings plus(Holdings other) {
        return new Holdings(IntStream.range(0, Math.max(gateways(), other.gateways()))
                .mapToObj(place -> at(place) + other.at(place))
                .toList());
    }

    /** For a tagged field, which leaves {@link #NONE} out. */
    public @Nullable Holdings orNull() {
        return byPlace.isEmpty() ? null : this;
    }

    public static Holdings in(TaggedFields fields, int tag) {
        return requireNonNullElse(fields.nested(tag, Holdings::read), NONE);
    }

    @Override
    public void write(Encoder out) {
        out.list(byPlace, (amount, to) -> to.number(amount));
    }

    public static Holdings read(Decoder in) {
        return new Holdings(in.list(Decoder::number));
    }
}
