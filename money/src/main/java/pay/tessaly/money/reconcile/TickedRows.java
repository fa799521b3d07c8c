package pay.tessaly.money.reconcile;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * Rows of the feed that were ticked off ahead of their records. Such a row agrees with an operation that the shard has made, but
 * matching hasn't reached that operation's record, or its saga is still open. The tick waits in the history in place of the row, so
 * any number of rows can wait without memory or room in a command. Since V0_5.
 */
public record TickedRows(ShardHistory history) {
    /** A subject's ticks are one record of the history, whose size is limited. */
    public static final int MAX_PER_SUBJECT = 2000;

    private static final String KEY = "!ticked:";

    /** The subject of an empty record, which shows that the shard has ever ticked a row. */
    private static final String ANY = "";

    /**
     * @param subject see {@link Booked#subject}
     * @param key what the row and its record are matched by
     * @param seq tells the ticked row from a duplicate of it
     */
    public record Tick(String subject, long key, long seq) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.text(subject).number(key).number(seq);
        }

        static Tick read(Decoder in) {
            return new Tick(in.text(), in.number(), in.number());
        }
    }

    public boolean isEmpty() {
        return history.find(KEY + ANY) == null;
    }

    /** Oldest first. Of two with one key, the first counts. */
    public List<Tick> of(String subject) {
        ShardHistory.Item record = history.find(KEY + subject);
        return record == null ? List.of() : record.value().list(in -> new Tick(subject, in.number(), in.number()));
    }

    void add(List<Tick> ticks) {
        if (isEmpty()) {
            save(ANY, List.of());
        }
        Map<String, List<Tick>> bySubject =
                ticks.stream().collect(Collectors.groupingBy(Tick::subject, LinkedHashMap::new, Collectors.toList()));
        bySubject.forEach((subject, added) -> {
            List<Tick> all = new ArrayList<>(of(subject));
            all.addAll(added);
            save(subject, all.subList(0, Math.min(all.size(), MAX_PER_SUBJECT)));
        });
    }

    private void save(String subject, List<Tick> ticks) {
        history.append(
                Stored.TICKED_ROWS,
                KEY + subject,
                out -> out.list(ticks, (tick, to) -> to.number(tick.key).number(tick.seq)));
    }

    /** Whether the child of a split needs the record with this key, given the subjects that it gets. */
    public static boolean goesWith(String key, Predicate<String> subjects) {
        String subject = key.substring(KEY.length());
        return subject.equals(ANY) || subjects.test(subject);
    }
}
