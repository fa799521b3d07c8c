package pay.tessaly.money.saga;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;

/**
 * The idempotency keys that a leader has lately given up, while it waits to prove that they moved no money. They are in
 * the shard's state, so that the wait goes on after a crash or a split. Nobody sends such a key again: the leader that
 * notes it has stopped, and a later one finds it here first.
 *
 * <p>A key that is missing only starts its proof again, so keys just age out. An operator's word, and a wait for one,
 * are kept far longer.
 */
public final class SpoiledKeys implements Encodable {
    /** The tag of {@link #note}'s command, in both kinds of book. */
    public static final int COMMAND = 80;

    private static final long KEEP_MS = 600_000;
    private static final long KEEP_WORD_MS = 7 * 24 * 3_600_000L;
    private static final int MAX_KEYS = 10_000;

    /** A wait is stored as one number: its cause, above this many bits of milliseconds. */
    private static final int TIME_BITS = 32;

    public enum Cause {
        STORED_ERROR,
        /** The gateway has rejected every copy that was ever sent. */
        REJECTED,
        /** An operator says that it moved no money. */
        OPERATOR,
        /** Nothing can prove that it moved no money, so it waits for an operator. */
        UNPROVABLE,
        /** The gateway has replayed this very key's error, so no copy that is held up can run. It starts no wait. */
        REPLAYED;

        private static final List<Cause> ALL = List.of(values());

        public FeatureLevel since() {
            return switch (this) {
                case STORED_ERROR -> FeatureLevel.V0_3;
                case REJECTED, OPERATOR -> FeatureLevel.V0_4;
                case UNPROVABLE -> FeatureLevel.V0_7;
                case REPLAYED -> FeatureLevel.V0_8;
            };
        }
    }

    /** The proof had {@link #leftMs} to go at some moment before {@code notedMs}, by the wall clock. */
    public record Wait(long notedMs, long form) {
        public Cause cause() {
            return Cause.ALL.get((int) (form >>> TIME_BITS));
        }

        public long leftMs() {
            return form & ((1L << TIME_BITS) - 1);
        }

        private boolean isStale(long nowMs) {
            boolean isBrief = cause() == Cause.STORED_ERROR || cause() == Cause.REJECTED;
            return notedMs < nowMs - (isBrief ? KEEP_MS : KEEP_WORD_MS);
        }
    }

    private final SequencedMap<OperationRef, Wait> oldestFirst = new LinkedHashMap<>();

    /**
     * The keys that an operator has declared dead. They have their own table, so that a flood of errors can't push one
     * out.
     */
    private final SequencedMap<OperationRef, Wait> words = new LinkedHashMap<>();

    private final SequencedMap<OperationRef, Wait> awaitingWords = new LinkedHashMap<>();
    private final SequencedMap<OperationRef, Wait> replayed = new LinkedHashMap<>();

    public static Command note(OperationRef ref, Cause cause, long leftMs) {
        return note(ref, (long) cause.ordinal() << TIME_BITS | leftMs);
    }

    public static Command note(OperationRef ref, long form) {
        return out -> {
            ref.write(out.number(COMMAND));
            out.number(form);
        };
    }

    public Verdict add(OperationRef ref, long form, long nowMs) {
        Wait wait = new Wait(nowMs, form);
        SequencedMap<OperationRef, Wait> table = tableOf(wait);
        while (!table.isEmpty()
                && (table.size() >= MAX_KEYS || table.firstEntry().getValue().isStale(nowMs))) {
            table.pollFirstEntry();
        }
        table.putIfAbsent(ref, wait);
        return Verdict.OK;
    }

    private SequencedMap<OperationRef, Wait> tableOf(Wait wait) {
        return switch (wait.cause()) {
            case STORED_ERROR, REJECTED -> oldestFirst;
            case OPERATOR -> words;
            case UNPROVABLE -> awaitingWords;
            case REPLAYED -> replayed;
        };
    }

    /**
     * A stale note doesn't count. It may come from a backup, whose cluster has since dropped it and sent the key again,
     * so its wait would prove nothing.
     */
    public @Nullable Wait find(OperationRef ref, long nowMs) {
        Wait wait = words.getOrDefault(ref, awaitingWords.getOrDefault(ref, oldestFirst.get(ref)));
        return wait == null || wait.isStale(nowMs) ? null : wait;
    }

    /** See {@link Cause#REPLAYED}. */
    public boolean hasReplayedError(OperationRef ref) {
        return replayed.containsKey(ref);
    }

    @Override
    public void write(Encoder out) {
        write(_ -> true, out);
    }

    /** Writes those of some checkouts, for {@link #load}. */
    public void write(Predicate<String> owners, Encoder out) {
        List<Map.Entry<OperationRef, Wait>> entries = Stream.of(oldestFirst, words, awaitingWords, replayed)
                .flatMap(table -> table.entrySet().stream())
                .filter(entry -> owners.test(entry.getKey().owner()))
                .toList();
        out.list(entries, (entry, to) -> {
            entry.getKey().write(to);
            to.number(entry.getValue().notedMs).number(entry.getValue().form);
        });
    }

    public void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            OperationRef ref = OperationRef.read(in);
            Wait wait = new Wait(in.number(), in.number());
            tableOf(wait).put(ref, wait);
        }
    }
}
