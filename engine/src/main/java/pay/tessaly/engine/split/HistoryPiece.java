package pay.tessaly.engine.split;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.PageScan;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Stored;

/** The records in a stretch of a parent's history that its child needs. */
record HistoryPiece(long from, long next, Reach reach, List<Copied> records) implements Encodable {
    /** Each piece takes a millisecond or two of both shards' event loops. */
    private static final int MAX_BYTES = 256 << 10;

    private static final int MAX_SCANNED = 2 * PositionMap.PAGE_ENTRIES;

    enum Reach {
        PART_WAY,
        /** For now: the parent still owns the ids. */
        END_OF_HISTORY,
        END_OF_HANDOVER;

        static final List<Reach> ALL = List.of(values());
    }

    /** @param position in the parent's history */
    record Copied(long position, int kind, String key, byte[] value) {}

    /** What a child asks its parent. */
    record Query(int child, HashSlice slice, long from) implements Encodable {
        @Override
        public void write(Encoder out) {
            slice.write(out.number(PartTag.SPLITS.number()).number(from).number(child));
        }

        static Query read(Decoder in) {
            long from = in.number();
            return new Query(in.count(), HashSlice.read(in), from);
        }
    }

    /** Null if no record starts where the child says. */
    static @Nullable HistoryPiece of(ShardHistory history, List<Part> parts, Query query) {
        Scan scan = new Scan(parts, query);
        if (!new PageScan(scan).run(history, query.from)) {
            return null;
        }
        boolean atEnd = scan.scanned == 0 || scan.next == history.end();
        Reach reach = scan.hasHandover ? Reach.END_OF_HANDOVER : atEnd ? Reach.END_OF_HISTORY : Reach.PART_WAY;
        return new HistoryPiece(query.from, scan.next, reach, scan.records);
    }

    static final class Scan implements Predicate<ShardHistory.Item> {
        final List<Part> parts;
        final Query query;
        final List<Copied> records = new ArrayList<>();
        long next;
        int scanned;
        int bytes;
        boolean hasHandover;

        Scan(List<Part> parts, Query query) {
            this.parts = parts;
            this.query = query;
            next = query.from;
        }

        @Override
        public boolean test(ShardHistory.Item item) {
            if (isWanted(item)) {
                hasHandover = item.kind() == Stored.HANDOVER
                        && HandoverPart.read(item).isLast();
                records.add(new Copied(
                        item.position(), item.kind(), item.key(), item.value().rest()));
                bytes += (int) (item.next() - item.position());
            }
            next = item.next();
            return ++scanned < MAX_SCANNED
                    && records.size() < PositionMap.PAGE_ENTRIES
                    && bytes < MAX_BYTES
                    && !hasHandover;
        }

        private boolean isWanted(ShardHistory.Item item) {
            if (item.kind() == Stored.HANDOVER) {
                return HandoverPart.read(item).child() == query.child;
            }
            String id = Stored.idIn(item.key());
            if (!id.isEmpty()) {
                return query.slice.contains(id);
            }
            return parts.stream().anyMatch(part -> part.splitting().childNeeds(item, query.slice));
        }
    }

    @Override
    public void write(Encoder out) {
        out.number(from)
                .number(next)
                .choice(reach)
                .list(
                        records,
                        (each, to) -> to.number(each.position - from)
                                .number(each.kind)
                                .text(each.key)
                                .bytes(each.value));
    }

    static HistoryPiece read(Decoder in) {
        long from = in.number();
        return new HistoryPiece(
                from,
                in.number(),
                in.choice(Reach.ALL),
                in.list(each -> new Copied(from + each.number(), each.count(), each.text(), each.bytes())));
    }
}
