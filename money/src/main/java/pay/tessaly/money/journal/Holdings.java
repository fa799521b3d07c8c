package pay.tessaly.money.journal;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.saga.GatewaySet;

/**
 * What some ledger shards have at each gateway, in one currency. A list that ends early has nothing at the rest.
 *
 * @param overdrawn the sum of the slices that are below zero, as a positive amount
 * @param retired those that pay nothing out
 */
public record Holdings(List<Long> byPlace, List<Long> overdrawn, GatewaySet retired) implements Encodable {
    public static final Holdings NONE = new Holdings(List.of());

    /** One shard's. */
    public Holdings(List<Long> byPlace) {
        this(byPlace, byPlace.stream().map(amount -> Math.max(0, -amount)).toList(), GatewaySet.NONE);
    }

    public static Holdings zero(int gateways) {
        return new Holdings(IntStream.range(0, gateways).mapToObj(_ -> 0L).toList());
    }

    public int gateways() {
        return byPlace.size();
    }

    public long at(int place) {
        return at(byPlace, place);
    }

    private static long at(List<Long> amounts, int place) {
        return place < amounts.size() ? amounts.get(place) : 0;
    }

    long overdrawnAt(int place) {
        return at(overdrawn, place);
    }

    public Holdings plus(Holdings other) {
        return new Holdings(sum(byPlace, other.byPlace), sum(overdrawn, other.overdrawn), retired.with(other.retired));
    }

    /** What is overdrawn stays as it is. */
    public Holdings plus(int place, long amount) {
        return new Holdings(
                sum(
                        byPlace,
                        IntStream.rangeClosed(0, place)
                                .mapToObj(each -> each == place ? amount : 0)
                                .toList()),
                overdrawn,
                retired);
    }

    /** For a payout that may take over these parts, which its own shard has set aside. */
    public Holdings freeing(List<Draw> parts) {
        Holdings freed = parts.stream()
                .map(part -> NONE.plus(part.place(), part.amount()))
                .reduce(NONE, Holdings::plus);
        return plus(new Holdings(
                freed.byPlace, freed.byPlace.stream().map(amount -> -amount).toList(), retired));
    }

    /** As if other shards had drawn this much on each gateway but one. */
    public Holdings lessBeside(int spared, long amount) {
        List<Long> left = IntStream.range(0, gateways())
                .mapToObj(place -> at(place) - (place == spared ? 0 : amount))
                .toList();
        return new Holdings(
                left,
                IntStream.range(0, gateways())
                        .mapToObj(place -> Math.max(overdrawnAt(place), -left.get(place)))
                        .toList(),
                retired);
    }

    public Holdings withRetired(GatewaySet those) {
        return new Holdings(byPlace, overdrawn, those);
    }

    private static List<Long> sum(List<Long> some, List<Long> more) {
        return IntStream.range(0, Math.max(some.size(), more.size()))
                .mapToObj(place -> at(some, place) + at(more, place))
                .toList();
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
        out.list(byPlace, (amount, to) -> to.number(amount)).list(overdrawn, (amount, to) -> to.number(amount));
        retired.write(out);
    }

    public static Holdings read(Decoder in) {
        return new Holdings(in.list(Decoder::number), in.list(Decoder::number), GatewaySet.read(in));
    }
}
