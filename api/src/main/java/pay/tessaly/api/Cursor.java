package pay.tessaly.api;

import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.RestorePoint;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Splits;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.saga.Verdict;

/**
 * A place in each of several shards' histories, and the shard whose turn it is. Clients see it as opaque text. That also
 * names the cluster, since after a restore the same positions hold other records.
 *
 * @param marks whatever else a list must remember of each shard. Releases before 0.6 pass over them, and give none
 */
public record Cursor(int turn, long[] positions, long[] marks) {
    /** Release 0.2 named none. */
    private static final long UNNAMED = 0;

    public Cursor(int turn, long[] positions) {
        this(turn, positions, new long[0]);
    }

    /** The request's cursor into a feed. One from before a restore is good if its reader saw nothing that was lost.
     * One from before a split is at the start of the new shards.
     */
    public static Cursor ofFeed(Exchange exchange, List<Shard> shards) {
        return ofEach(
                exchange,
                shards,
                (old, point) -> IntStream.range(0, old.positions.length)
                        .allMatch(i -> old.positions[i]
                                <= (i < shards.size()
                                        ? point.historyEnds()
                                                .getOrDefault(shards.get(i).id(), 0L)
                                        : 0)));
    }

    /** The request's cursor to the next page of a list. None outlives a restore. */
    public static Cursor ofPage(Exchange exchange, int positions) {
        return parse(exchange, positions, positions, (_, _) -> false);
    }

    /** Like {@link #ofPage}, with any number of positions. */
    public static Cursor ofPage(Exchange exchange) {
        return parse(exchange, 1, Integer.MAX_VALUE, (_, _) -> false);
    }

    /** Like {@link #ofPage}, with a position for each shard. Those that splits have made since are at 0. */
    public static Cursor ofPageOfEach(Exchange exchange, List<Shard> shards) {
        return ofEach(exchange, shards, (_, _) -> false);
    }

    private static Cursor ofEach(Exchange exchange, List<Shard> shards, BiPredicate<Cursor, RestorePoint> survives) {
        Splits splits = exchange.placement().splits();
        int founded = (int) shards.stream()
                .filter(shard -> splits.thatMade(shard.id()) == null)
                .count();
        boolean grows = shards.getFirst().kind().equals(ShardKinds.CHECKOUT);
        Cursor cursor = parse(exchange, founded, grows ? Integer.MAX_VALUE : founded, survives);
        if (Arrays.stream(cursor.positions).skip(shards.size()).anyMatch(position -> position != 0)) {
            throw Problem.unavailable("this node has yet to learn of a split");
        }
        return new Cursor(cursor.turn % shards.size(), Arrays.copyOf(cursor.positions, shards.size()), cursor.marks);
    }

    private static Cursor parse(
            Exchange exchange, int positions, int mostPositions, BiPredicate<Cursor, RestorePoint> survives) {
        String text = exchange.target().parameter("after");
        if (text == null || text.isEmpty()) {
            return new Cursor(0, new long[positions]);
        }
        try {
            Decoder in = new Decoder(Base64.getUrlDecoder().decode(text)).checked();
            if (in != null) {
                Cursor cursor = new Cursor(in.count(), numbers(in));
                if (cursor.positions.length >= positions
                        && cursor.positions.length <= mostPositions
                        && cursor.turn < cursor.positions.length) {
                    cursor.requireSharedHistory(
                            in.remaining() > 0 ? in.number() : UNNAMED, exchange.placement(), survives);
                    return in.remaining() > 0 ? new Cursor(cursor.turn, cursor.positions, numbers(in)) : cursor;
                }
            }
        } catch (IllegalArgumentException | MalformedException _) {
            // Answered below.
        }
        throw Problem.of(Verdict.BAD_CURSOR);
    }

    private static long[] numbers(Decoder in) {
        return in.list(Decoder::number).stream().mapToLong(Long::longValue).toArray();
    }

    private void requireSharedHistory(long issuer, Placement placement, BiPredicate<Cursor, RestorePoint> survives) {
        if (issuer == placement.clusterId()) {
            return;
        }
        List<RestorePoint> points = RestorePoint.allIn(placement);
        if (points.isEmpty()) {
            if (issuer != UNNAMED) {
                throw Problem.of(Verdict.BAD_CURSOR);
            }
        } else if (points.stream()
                .filter(point -> issuer == UNNAMED || point.clusterId() == issuer)
                .limit(1)
                .noneMatch(point -> survives.test(this, point))) {
            throw new Problem(
                    410,
                    "cursor_lost",
                    "the cluster was restored to " + Json.time(points.getLast().takenAtMs())
                            + ", and this cursor is from history that it lacks; go back to an earlier one, or to the start");
        }
    }

    public String text(Placement issuer) {
        Encoder out = new Encoder().number(turn).number(positions.length);
        Arrays.stream(positions).forEach(out::number);
        out.number(issuer.clusterId());
        if (marks.length > 0) {
            Arrays.stream(marks).forEach(out.number(marks.length)::number);
        }
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(new Encoder().checked(out).toBytes());
    }
}
