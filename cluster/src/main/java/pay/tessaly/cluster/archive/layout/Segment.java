package pay.tessaly.cluster.archive.layout;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;

/**
 * Whole records of a shard's history, with plain checksums. A segment ends with the first record that reaches the next
 * multiple of the segment size, so every leader makes the same ones. Each is stored after all but the last few before it.
 *
 * @param from the position of its first record
 */
public record Segment(long from, byte[] records) implements Encodable {
    public record Name(int shard, long from, long to) {
        public String in(Names names) {
            return under(names.history(shard));
        }

        public String under(String folder) {
            return folder + '/' + Names.digits(from) + '-' + Names.digits(to);
        }

        /** Where in its object a position of the history lies. */
        public int offsetOf(long position) {
            return FeatureLevel.V0_5
                            .writeMark(new Encoder())
                            .number(from)
                            .number(to - from)
                            .size()
                    + (int) (position - from);
        }

        /** What the names of those from this position on sort after. */
        public static String before(long position) {
            return Names.digits(position);
        }

        /** Those in a listing of {@link Names#history}, oldest first. */
        public static List<Name> allIn(List<String> listing, int shard) {
            return Names.numbersIn(listing, 2).stream()
                    .map(numbers -> new Name(shard, numbers.get(0), numbers.get(1)))
                    .toList();
        }
    }

    /** The position that the segment from here must reach. */
    public static long limit(long from, int segmentBytes) {
        return (from / segmentBytes + 1) * segmentBytes;
    }

    /** Reads the second copy if the first is missing or can't be read. If there is no second, the outcome is the first's. */
    public static <T> CompletableFuture<Optional<T>> eitherCopy(
            CompletableFuture<Optional<T>> first, Supplier<CompletableFuture<Optional<T>>> second) {
        return first.exceptionally(_ -> Optional.empty())
                .thenCompose(found -> found.isPresent() ? first : second.get())
                .thenCompose(found -> found.isPresent() ? CompletableFuture.completedFuture(found) : first);
    }

    /** The same for any number of places, which are asked in turn. */
    public static <P, T> CompletableFuture<Optional<T>> firstCopy(
            List<P> places, Function<P, CompletableFuture<Optional<T>>> reading) {
        if (places.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        CompletableFuture<Optional<T>> found = reading.apply(places.getFirst());
        for (P next : places.subList(1, places.size())) {
            found = eitherCopy(found, () -> reading.apply(next));
        }
        return found;
    }

    /** A restored cluster's first segment has no records. It stands for its {@link Names#predecessor}'s, as far as its name says. */
    public boolean isInherited() {
        return records.length == 0;
    }

    public long to() {
        return from + records.length;
    }

    public Name name(int shard) {
        return new Name(shard, from, to());
    }

    @Override
    public void write(Encoder out) {
        FeatureLevel.V0_5.writeMark(out).number(from).bytes(records);
    }

    public static Segment read(Decoder in) {
        FeatureLevel.readMark(in);
        return new Segment(in.number(), in.bytes());
    }
}
