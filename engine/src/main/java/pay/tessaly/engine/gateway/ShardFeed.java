package pay.tessaly.engine.gateway;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.reconcile.Breaks;

/** What one replica's reconciliation has read of the settlement feeds, for the calls that it makes as leader. */
public final class ShardFeed {
    /** Before any time of a steady clock, and safe to add to. */
    public static final long NEVER = Long.MIN_VALUE / 2;

    /** A gateway's place is as in {@link GatewayEntry#place}. */
    public interface Reader {
        /** Includes every row that has been read for this checkout or seller and belongs to an open saga. */
        List<Settlements.Row> rowsOf(String owner);

        /** By the reactor's steady clock, when the feed had no rows but those that have been read. */
        long readToEndMs(int place);

        /** By the same clock: every row from before then is matched, is a break, or belongs to an open saga. */
        long judgedUpToMs();

        Breaks breaks();

        /** Asks the gateway for its last few rows, of any shard. It gives them oldest first, or never answers. */
        void lastRows(int place, Consumer<List<Settlements.Row>> then);
    }

    private final References references;
    private @Nullable Reader reader;

    public ShardFeed(References references) {
        this.references = references;
    }

    References references() {
        return references;
    }

    /** Returns what ends the reader's turn. */
    public Runnable attach(Reader attached) {
        reader = attached;
        return () -> reader = attached.equals(reader) ? null : reader;
    }

    public List<Settlements.Row> rowsOf(String owner) {
        return reader == null ? List.of() : reader.rowsOf(owner);
    }

    public long judgedUpToMs() {
        return reader == null ? NEVER : reader.judgedUpToMs();
    }

    /** Only while the replica leads. */
    public Breaks breaks() {
        return requireNonNull(reader).breaks();
    }

    public long readToEndMs(int place) {
        return reader == null ? NEVER : reader.readToEndMs(place);
    }

    void lastRows(int place, Consumer<List<Settlements.Row>> then) {
        if (reader != null) {
            reader.lastRows(place, then);
        }
    }
}
