package pay.tessaly.backoffice.reconcile;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.reconcile.MisplacedRows;

/** What can be read from a shard's reconciliation. */
public sealed interface ReconcileQuery extends Encodable {
    /** For the shard that reads this gateway's feed. */
    record Rows(int gateway, int shard, long afterSeq) implements ReconcileQuery {}

    /** For that shard too: a {@link FeedBatch} for a subtree of the {@link RelayTree}. Since V0_3. */
    record SubtreeRows(int gateway, int top, long afterSeq) implements ReconcileQuery {}

    /** For a relay above the shard. Gives whether it has the rows, and then a {@link FeedBatch}. Since V0_3. */
    record RelayedRows(int gateway, int shard, boolean subtree, String feed, long afterSeq) implements ReconcileQuery {}

    /** A query for rows, which must have been sorted with at least this many working shards known. Only after a split. */
    record SortedFor(int shards, ReconcileQuery rows) implements ReconcileQuery {}

    record Status() implements ReconcileQuery {}

    /** See {@link MisplacedRows#page}. Since V0_6. */
    record ListMisplaced(int after) implements ReconcileQuery {}

    /** For a standby: gives whether it has judged a row of a payment that its archive lacks. Since V0_5. */
    record HasUnarchived() implements ReconcileQuery {}

    /** Gives the positions of the gateways whose feeds the shard reads, each behind its number. */
    record Positions() implements ReconcileQuery {}

    record ListBreaks(int afterNumber, boolean onlyOpen, int limit) implements ReconcileQuery {}

    /** Gives the break, and whether its entries are still on their way to the ledger. */
    record FindBreak(int number) implements ReconcileQuery {}

    record ListLateFacts(int afterNumber, int limit) implements ReconcileQuery {}

    /** Newest first. Since V0_3. */
    record BreaksBefore(int number, boolean onlyOpen, int limit) implements ReconcileQuery {}

    /** Newest first. Since V0_3. */
    record LateFactsBefore(int number, int limit) implements ReconcileQuery {}

    @Override
    default void write(Encoder out) {
        out.number(PartTag.RECONCILIATION.number());
        switch (this) {
            case Rows(int gateway, int shard, long afterSeq) ->
                out.number(0).number(gateway).number(shard).number(afterSeq);
            case SubtreeRows(int gateway, int top, long afterSeq) ->
                out.number(11).number(gateway).number(top).number(afterSeq);
            case RelayedRows(int gateway, int shard, boolean subtree, String feed, long afterSeq) ->
                out.number(12)
                        .number(gateway)
                        .number(shard)
                        .flag(subtree)
                        .text(feed)
                        .number(afterSeq);
            case SortedFor(int shards, ReconcileQuery rows) ->
                rows.write(out.number(13).number(shards));
            case ListMisplaced(int after) -> out.number(40).number(after);
            case Status() -> out.number(1);
            case HasUnarchived() -> out.number(30);
            case Positions() -> out.number(10);
            case ListBreaks(int afterNumber, boolean onlyOpen, int limit) ->
                out.number(2).number(afterNumber).flag(onlyOpen).number(limit);
            case BreaksBefore(int number, boolean onlyOpen, int limit) ->
                out.number(20).number(number).flag(onlyOpen).number(limit);
            case LateFactsBefore(int number, int limit) ->
                out.number(21).number(number).number(limit);
            case FindBreak(int number) -> out.number(3).number(number);
            case ListLateFacts(int afterNumber, int limit) ->
                out.number(4).number(afterNumber).number(limit);
        }
    }

    /** Reads what follows the part's tag. */
    static ReconcileQuery read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new Rows(in.count(), in.count(), in.number());
            case 1 -> new Status();
            case 40 -> new ListMisplaced(in.count());
            case 30 -> new HasUnarchived();
            case 13 -> readSortedFor(in);
            case 10 -> new Positions();
            case 11 -> new SubtreeRows(in.count(), in.count(), in.number());
            case 12 -> new RelayedRows(in.count(), in.count(), in.flag(), in.text(), in.number());
            case 2 -> new ListBreaks(in.count(), in.flag(), in.count());
            case 3 -> new FindBreak(in.count());
            case 4 -> new ListLateFacts(in.count(), in.count());
            case 20 -> new BreaksBefore(in.count(), in.flag(), in.count());
            case 21 -> new LateFactsBefore(in.count(), in.count());
            default -> throw MalformedException.unknown("reconciliation query", tag);
        };
    }

    private static SortedFor readSortedFor(Decoder in) {
        int shards = in.count();
        if (in.count() != PartTag.RECONCILIATION.number() || in.startsWith(13)) {
            throw new MalformedException("expected a query for rows");
        }
        return new SortedFor(shards, read(in));
    }
}
