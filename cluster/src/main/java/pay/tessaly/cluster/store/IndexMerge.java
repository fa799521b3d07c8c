package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.List;

/**
 * Joins neighbouring runs into one, a step at a time. It keeps every entry: only the records could tell a key's older entry from
 * that of another key with the same hash.
 */
final class IndexMerge {
    private static final class Cursor {
        private final IndexRun run;
        private long[] entries = {};
        private int at = -2;
        private int nextPage;
        long hash;
        long place;

        Cursor(IndexRun run) {
            this.run = run;
        }

        /** Returns false at the run's end. */
        boolean advance() {
            at += 2;
            if (at >= entries.length) {
                if (nextPage >= run.layout().pages()) {
                    return false;
                }
                entries = run.stored().readPages(nextPage, IndexRun.PAGES_PER_READ);
                nextPage += IndexRun.PAGES_PER_READ;
                at = 0;
            }
            hash = entries[at];
            place = entries[at + 1];
            return true;
        }
    }

    private final List<IndexRun> inputs;
    private final IndexRunWriter output;

    /** Newest first, which is the order of the entries of one hash. */
    private final List<Cursor> cursors = new ArrayList<>();

    private boolean hasBegun;

    /** @param inputs oldest first */
    IndexMerge(List<IndexRun> inputs, IndexRunWriter output) {
        this.inputs = inputs;
        this.output = output;
        inputs.reversed().forEach(run -> cursors.add(new Cursor(run)));
    }

    List<IndexRun> inputs() {
        return inputs;
    }

    IndexRunWriter output() {
        return output;
    }

    /** Returns whether the output has all entries. */
    boolean step(int entries) {
        if (!hasBegun) {
            hasBegun = true;
            cursors.removeIf(cursor -> !cursor.advance());
        }
        for (int left = entries; left > 0 && !cursors.isEmpty(); left--) {
            Cursor least = cursors.getFirst();
            for (int each = 1; each < cursors.size(); each++) {
                least = cursors.get(each).hash < least.hash ? cursors.get(each) : least;
            }
            output.add(least.hash, least.place);
            if (!least.advance()) {
                cursors.remove(least);
            }
        }
        return cursors.isEmpty();
    }
}
