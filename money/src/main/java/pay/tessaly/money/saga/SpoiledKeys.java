package pay.tessaly.money.saga;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * The keys that have lately met the gateway's stored error, and whose proof takes long. With this a proof goes on after a
 * crash. Nobody sends such a key again: the leader that notes it has stopped, and a later one finds it here first.
 *
 * <p>A key that is missing only starts its proof again. So keys just age out, and a split hands none on.
 */
public final class SpoiledKeys implements Encodable {
    /** The tag of {@link #note}'s command, in both kinds of book. */
    public static final int COMMAND = 80;

    private static final long KEEP_MS = 600_000;
    private static final int MAX_KEYS = 10_000;

    /** The proof had {@code leftMs} to go at some moment before {@code notedMs}, by the wall clock. */
    public record Wait(long notedMs, long leftMs) {
        private boolean isStale(long nowMs) {
            return notedMs < nowMs - KEEP_MS;
        }
    }

    private final SequencedMap<OperationRef, Wait> oldestFirst = new LinkedHashMap<>();

    public static Command note(OperationRef ref, long leftMs) {
        return out -> {
            ref.write(out.number(COMMAND));
            out.number(leftMs);
        };
    }

    public Verdict add(OperationRef ref, long leftMs, long nowMs) {
        while (!oldestFirst.isEmpty()
                && (oldestFirst.size() >= MAX_KEYS
                        || oldestFirst.firstEntry().getValue().isStale(nowMs))) {
            oldestFirst.pollFirstEntry();
        }
        oldestFirst.putIfAbsent(ref, new Wait(nowMs, leftMs));
        return Verdict.OK;
    }

    /** An old one doesn't count, since the cluster that a backup came from may have forgotten it and sent it again. */
    public @Nullable Wait find(OperationRef ref, long nowMs) {
        Wait wait = oldestFirst.get(ref);
        return wait == null || wait.isStale(nowMs) ? null : wait;
    }

    @Override
    public void write(Encoder out) {
        out.list(oldestFirst.entrySet(), (entry, to) -> {
            entry.getKey().write(to);
            to.number(entry.getValue().notedMs).number(entry.getValue().leftMs);
        });
    }

    public void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            oldestFirst.put(OperationRef.read(in), new Wait(in.number(), in.number()));
        }
    }
}
