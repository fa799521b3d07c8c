package pay.tessaly.backoffice.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * The replicated part of a shard's search index. Only the leader builds a {@link Run}, and it commits it piece by piece.
 * The pages are records like any other, so checksums, repair, rebuilds and backups need know nothing of them.
 */
public final class StoredRuns implements Part {
    /**
     * Some of the next run's pages.
     *
     * @param isFirst drops the pages of a leader that lost its term halfway, or the run would be out of order
     * @param end where the stretch ends, in the run's last piece. It is 0 in the others
     */
    record Piece(long start, boolean isFirst, List<byte[]> pages, long end, long latestRefundMs) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(start).flag(isFirst).list(pages, (page, to) -> to.bytes(page));
            out.number(end).number(latestRefundMs);
        }

        static Piece read(Decoder in) {
            return new Piece(in.number(), in.flag(), in.list(Decoder::bytes), in.number(), in.number());
        }
    }

    private final ShardHistory history;
    private final List<Run> runs = new ArrayList<>();

    /** The table of the run that is arriving. */
    private LongArrayList firsts = new LongArrayList();

    private LongArrayList pages = new LongArrayList();
    private long end;

    public StoredRuns(ShardHistory history) {
        this.history = history;
    }

    /** Oldest first. */
    List<Run> runs() {
        return runs;
    }

    /** The runs cover all history before this. */
    long end() {
        return end;
    }

    @Override
    public PartTag tag() {
        return PartTag.SEARCH;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        add(Piece.read(command));
        return Verdict.OK;
    }

    /** The child's leader indexes the records that it has copied, as it does any others. */
    @Override
    public Splitting splitting() {
        return Splitting.STAYS_WITH_PARENT;
    }

    void add(Piece piece) {
        if (piece.start != end) {
            // Its leader began while the last piece of this stretch was on its way.
            return;
        }
        if (piece.isFirst) {
            firsts.clear();
            pages.clear();
        }
        for (byte[] page : piece.pages) {
            Decoder postings = new Decoder(page);
            postings.count();
            firsts.add(postings.number());
            pages.add(history.append(Stored.SEARCH_PAGE, ShardHistory.NO_KEY, out -> out.raw(page, 0, page.length)));
        }
        if (piece.end != 0) {
            long table = history.append(Stored.SEARCH_RUN, ShardHistory.NO_KEY, this::writeTable);
            runs.add(new Run(end, piece.latestRefundMs, table));
            end = piece.end;
            firsts.clear();
            pages.clear();
        }
    }

    private void writeTable(Encoder out) {
        Run.writeRising(firsts, out);
        Run.writeRising(pages, out);
    }

    @Override
    public void write(Encoder out) {
        writeTable(out.number(end).list(runs, Run::write));
    }

    @Override
    public void load(Decoder in) {
        end = in.number();
        runs.addAll(in.list(Run::read));
        firsts = Run.readRising(in);
        pages = Run.readRising(in);
    }
}
