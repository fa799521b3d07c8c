package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.CopiedPositions;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.saga.DeadlineIndex;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * When a checkout that may have a spare hold is searched for again, after its {@link Orchestrator#watchedHolds first watch}. A
 * broken gateway can make that hold at any time, and tell nobody. So each pause is as long as all the time before it, and only
 * closed keys end the searches. Twenty of them cover thirty years.
 *
 * <p>Between two searches a checkout is only in the history. Its latest record says when it is due, and stays until the
 * search has been answered. So a child that copies the records misses none, and a split hands nothing else over.
 */
public final class LaterSearches implements Part, Splitting {
    public static final long FIRST_PAUSE_MS = 15 * 60_000L;

    /** Before V0_7, the first search after this is the last. */
    private static final long LAPSE_MS = 7 * 24 * 3_600_000L;

    /** Bounds the memory while the gateway doesn't answer. */
    public static final int MAX_DUE = 1000;

    /** Each reads the history, on every replica's event loop. */
    private static final int WOKEN_AT_ONCE = 64;

    /** Any more are voided again by each search, which does no harm. */
    private static final int MAX_RELEASED = 8;

    private static final String KEY_MARK = "#?hold";
    private static final long ENDED = 0;
    private static final int WAKE = 0;
    private static final int SEARCHED = 1;
    private static final int FOUND = 2;

    /**
     * @param sinceMs when its checkout's watch began, as far as the pauses go
     * @param dueMs {@link #ENDED} if no search follows
     * @param released the spare holds that have been dealt with
     */
    public record Search(long sinceMs, long dueMs, List<String> released) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(sinceMs).number(dueMs).list(released, (hold, to) -> to.text(hold));
        }

        static Search read(Decoder in) {
            return new Search(in.number(), in.number(), in.list(Decoder::text));
        }
    }

    private final ShardHistory history;
    private final Ownership ownership;
    private final DeadlineIndex index;
    private final Map<String, Search> due = new LinkedHashMap<>();
    private long lastAgeMs = LAPSE_MS;

    public LaterSearches(ShardHistory history, Ownership ownership) {
        this.history = history;
        this.ownership = ownership;
        index = new DeadlineIndex(history);
    }

    /** The command that moves some whose time has come into {@link #due}. */
    public static Encodable wake() {
        return PartTag.LATER_SEARCHES.address(out -> out.number(WAKE));
    }

    /**
     * The command that ends a first watch or a later search, and sets the next.
     *
     * @param conclusive no hold can be made any more
     */
    public static Encodable searched(String checkout, List<String> released, boolean conclusive) {
        List<String> kept = released.stream().limit(MAX_RELEASED).toList();
        return PartTag.LATER_SEARCHES.address(
                out -> out.number(SEARCHED).text(checkout).flag(conclusive).list(kept, (hold, to) -> to.text(hold)));
    }

    /** The command that stores it, once. */
    public static Encodable found(SpareOperation spare) {
        return PartTag.LATER_SEARCHES.address(out -> spare.write(out.number(FOUND)));
    }

    /** By checkout. */
    public Map<String, Search> due() {
        return Collections.unmodifiableMap(due);
    }

    public boolean hasMoreToWake(long nowMs) {
        return due.size() < MAX_DUE && index.nextDueMs() <= nowMs;
    }

    @Override
    public PartTag tag() {
        return PartTag.LATER_SEARCHES;
    }

    @Override
    public void upgrade(FeatureLevel level) {
        lastAgeMs = level.atLeast(FeatureLevel.V0_7) ? Long.MAX_VALUE : LAPSE_MS;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        int kind = command.count();
        switch (kind) {
            case WAKE -> index.takeDue(nowMs, Math.min(WOKEN_AT_ONCE, MAX_DUE - due.size()), this::wakeAt);
            case SEARCHED -> setNext(command.text(), command.flag(), command.list(Decoder::text), nowMs);
            case FOUND -> keep(SpareOperation.read(command));
            default -> throw MalformedException.unknown("command about later searches", kind);
        }
        return Verdict.OK;
    }

    private void keep(SpareOperation spare) {
        if (ownership.owns(spare.checkout())) {
            spare.keepIn(history);
        }
    }

    private void wakeAt(long position) {
        ShardHistory.Item item = history.read(position);
        String checkout = Stored.idIn(item.key());
        Search search = Search.read(item.value());
        if (ownership.owns(checkout) && requireNonNull(history.find(item.key())).position() == position) {
            due.put(checkout, search);
        }
    }

    /** A repeat starts the pauses anew, which only costs searches. */
    private void setNext(String checkout, boolean conclusive, List<String> released, long nowMs) {
        Search last = due.remove(checkout);
        if (!ownership.owns(checkout)) {
            return;
        }
        long sinceMs = last == null ? nowMs - FIRST_PAUSE_MS : last.sinceMs;
        long ageMs = Math.max(FIRST_PAUSE_MS, nowMs - sinceMs);
        save(
                checkout + KEY_MARK,
                new Search(sinceMs, conclusive || ageMs >= lastAgeMs ? ENDED : nowMs + ageMs, released));
    }

    private void save(String key, Search search) {
        long position = history.append(Stored.LATER_SEARCH, key, search);
        if (search.dueMs != ENDED) {
            index.add(search.dueMs, position);
        }
    }

    @Override
    public void write(Encoder out) {
        index.write(out);
        out.list(due.entrySet(), (each, to) -> each.getValue().write(to.text(each.getKey())));
    }

    @Override
    public void load(Decoder section) {
        index.load(section);
        for (int left = section.count(); left > 0; left--) {
            due.put(section.text(), Search.read(section));
        }
    }

    @Override
    public Splitting splitting() {
        return this;
    }

    @Override
    public void give(HashSlice given, Encoder out) {
        due.keySet().removeIf(given::contains);
    }

    @Override
    public void take(Decoder in, FeatureLevel written, CopiedPositions positions) {}

    @Override
    public boolean inherit(int kind, String key, Decoder value) {
        if (kind == Stored.LATER_SEARCH) {
            save(key, Search.read(value));
        } else if (kind == Stored.SPARE_OPERATION) {
            history.append(kind, key, SpareOperation.read(value));
        }
        return kind == Stored.LATER_SEARCH || kind == Stored.SPARE_OPERATION;
    }
}
