package pay.tessaly.money.finance;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** The holds on one shard's sellers, and its copy of those on all sellers. */
public final class Holds implements Encodable {
    static final String EVENTS_FILED_AS = "hold-event";

    private static final int MAX_PER_SELLER = 100;

    private final NavigableMap<String, Hold> active = new TreeMap<>();
    private final Filed<Hold> released;
    /** The requests that found no hold to release. */
    private final Filed<FinanceCommand> missed;

    /** One for each placing and release, on the shard that decided it. Since V0_7. */
    private final Filed<Hold> events;

    private final Notices notices;
    private final Supplier<FeatureLevel> level;

    Holds(ShardHistory history, Notices notices, Supplier<FeatureLevel> level) {
        this.level = level;
        events = new Filed<>(history, EVENTS_FILED_AS, Hold::read);
        released = new Filed<>(history, "hold", Hold::read);
        missed = new Filed<>(history, "missed-release", FinanceCommand::read);
        this.notices = notices;
    }

    public boolean stopAll() {
        return !on(Hold.ALL_SELLERS).isEmpty();
    }

    public boolean stop(String seller) {
        return stopAll() || !on(seller).isEmpty();
    }

    Collection<Hold> on(String seller) {
        return active.subMap(Saga.key(seller, ""), Saga.key(seller, "~")).values();
    }

    @Nullable
    Hold find(String seller, String id) {
        Hold hold = active.get(Saga.key(seller, id));
        return hold != null ? hold : released.find(Saga.key(seller, id));
    }

    Reply place(FinanceCommand.PlaceHold asked, long nowMs, Effects effects) {
        Hold known = find(asked.seller(), asked.id());
        if (known != null) {
            return known.reason().equals(asked.reason()) ? Reply.of(known) : Verdict.ID_REUSED;
        }
        if (on(asked.seller()).size() >= MAX_PER_SELLER || notices.isFull()) {
            return Verdict.TOO_MANY_OPEN;
        }
        effects.accepted(Act.of("hold.placed", asked.id()).about("", asked.seller()));
        return change(new Hold(asked.seller(), asked.id(), asked.reason(), asked.keyName(), nowMs, null));
    }

    Reply release(FinanceCommand.ReleaseHold asked, long nowMs, Effects effects) {
        Hold known = find(asked.seller(), asked.id());
        if (known == null) {
            return Verdict.NOT_FOUND;
        }
        Hold.Release release = level.get().atLeast(FeatureLevel.V0_5)
                ? new Hold.Release(asked.origin().requester().key(), Math.max(known.createdAtMs(), nowMs))
                : Hold.Release.UNRECORDED;
        if (known.released()) {
            return Reply.of(known);
        }
        effects.accepted(Act.of("hold.released", asked.id())
                .about("", asked.seller())
                .by(asked.origin().requester()));
        return change(known.with(release));
    }

    Reply releaseOnce(FinanceCommand.ReleaseHoldOnce once, long nowMs, Effects effects) {
        String request = Long.toString(once.request());
        if (missed.find(request) != null) {
            return Verdict.NOT_FOUND;
        }
        Reply reply = release(once.asked(), nowMs, effects);
        if (reply == Verdict.NOT_FOUND) {
            missed.add(request, once);
        }
        return reply;
    }

    private Reply change(Hold hold) {
        merge(hold);
        if (level.get().atLeast(FeatureLevel.V0_7)) {
            events.add((hold.released() ? "released:" : "placed:") + Saga.key(hold.seller(), hold.id()), hold);
        }
        if (hold.seller().equals(Hold.ALL_SELLERS)) {
            notices.add(new FinanceCommand.CopyHold(hold));
        }
        return Reply.of(hold);
    }

    /** Copies may come in any order: a release always wins. */
    Reply merge(Hold hold) {
        String key = Saga.key(hold.seller(), hold.id());
        if (released.find(key) == null) {
            if (hold.released()) {
                active.remove(key);
                released.add(key, hold);
            } else {
                active.put(key, hold);
            }
        }
        return Verdict.OK;
    }

    @Override
    public void write(Encoder out) {
        out.list(active.values(), Hold::write);
    }

    void load(Decoder in) {
        in.list(Hold::read).forEach(hold -> active.put(Saga.key(hold.seller(), hold.id()), hold));
    }
}
