package pay.tessaly.cluster.store;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Every entry that was read from a log with holes, on either side of them. A position names one entry, and so all before it. */
public final class Salvage {
    public record Entry(int previousTerm, LogItem item) implements Encodable {
        public LogPosition previous() {
            return new LogPosition(previousTerm, item.position().index() - 1);
        }

        @Override
        public void write(Encoder out) {
            item.write(out.number(previousTerm));
        }

        public static Entry read(Decoder in) {
            return new Entry(in.count(), LogItem.read(in));
        }
    }

    private final Map<LogPosition, Entry> entries = new HashMap<>();

    public void add(Entry entry) {
        entries.put(entry.item.position(), entry);
    }

    public @Nullable Entry at(LogPosition position) {
        return entries.get(position);
    }

    /** Writes the entry at this position and those before it, as far as it has them, in about so many bytes. */
    public void writeBackFrom(LogPosition last, int maxBytes, Encoder out) {
        for (Entry entry = at(last); entry != null && out.size() < maxBytes; entry = at(entry.previous())) {
            entry.write(out);
        }
    }
}
