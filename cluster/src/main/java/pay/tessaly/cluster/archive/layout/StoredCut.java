package pay.tessaly.cluster.archive.layout;

import java.util.List;
import java.util.Optional;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;

/**
 * For an archive that nobody waits for: an entry of each shard, at which the shards agree as those of a backup do. It is stored
 * after all that it names.
 *
 * @param atMs the time of day at which it was begun. It has all that had committed by then
 */
public record StoredCut(long atMs, Placement placement, List<Span> spans) implements Encodable {
    /**
     * One shard's entries, which its base's log has with no gap.
     *
     * @param from one from before any shard's {@code to}
     */
    public record Span(Base.Name base, long from, long to) {}

    /** A later cut has more entries, so its name sorts later whatever the clocks say. */
    public String nameIn(Names.Epoch epoch) {
        return epoch.cut(spans.stream().mapToLong(Span::to).sum(), atMs);
    }

    /** The whole names of those in a listing of {@link Names.Epoch#cuts}, oldest first. */
    public static List<String> namesIn(List<String> listing, Names.Epoch epoch) {
        return Names.numbersIn(listing, 2).stream()
                .map(numbers -> epoch.cut(numbers.get(0), numbers.get(1)))
                .toList();
    }

    /** The time of day in an entry of such a listing, unless it is no cut's. */
    public static Optional<Long> timeIn(String listed) {
        return Names.numbersIn(List.of(listed), 2).stream().map(List::getLast).findFirst();
    }

    public Span spanOf(int shard) {
        return spans.get(shard - 1);
    }

    @Override
    public void write(Encoder out) {
        FeatureLevel.V0_5.writeMark(out).number(atMs).bytes(placement.toBytes()).list(spans, (span, to) -> {
            span.base.write(to);
            to.number(span.from).number(span.to);
        });
    }

    public static StoredCut read(Decoder in) {
        FeatureLevel.readMark(in);
        return new StoredCut(
                in.number(),
                Placement.read(new Decoder(in.bytes())),
                in.list(from -> new Span(Base.Name.read(from), from.number(), from.number())));
    }
}
