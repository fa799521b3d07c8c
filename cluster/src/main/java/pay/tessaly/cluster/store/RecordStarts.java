package pay.tessaly.cluster.store;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;

/** Finds where a record starts near any position of a history, so that a reader can begin in its middle. It fetches nothing. */
public final class RecordStarts {
    private final Supplier<HistoryFile> file;
    private final Jobs jobs;

    RecordStarts(Supplier<HistoryFile> file, Jobs jobs) {
        this.file = file;
        this.jobs = jobs;
    }

    /** @param then given a start at or shortly before the position, which must have been flushed. It is given none on damage */
    public void upTo(long position, Consumer<OptionalLong> then) {
        jobs.attempt(() -> find(file.get(), position), then, _ -> then.accept(OptionalLong.empty()));
    }

    static OptionalLong find(HistoryFile history, long position) {
        if (history.isAbsent(position)) {
            return OptionalLong.of(history.outlines()
                    .at(position)
                    .pagesFrom(position, 0)
                    .getFirst()
                    .from());
        }
        Stretch stretch = history.segments().stretchAt(position);
        if (stretch.records() != null) {
            return OptionalLong.of(stretch.from());
        }
        long from = Math.max(stretch.from(), position - HistoryFile.MAX_RECORD_BYTES);
        byte[] stored = history.readAsStored(from, (int) (position - from) + HistoryFile.MAX_RECORD_BYTES);
        for (int at = (int) (position - from); at >= 0; at--) {
            int end = Frames.end(stored, at, stored.length);
            if (end != Frames.NONE
                    && new Decoder(history.toPlain(Arrays.copyOfRange(stored, at, end), from + at)).checked() != null) {
                return OptionalLong.of(from + at);
            }
        }
        return OptionalLong.empty();
    }
}
