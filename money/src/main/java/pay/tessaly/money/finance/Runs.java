package pay.tessaly.money.finance;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** The home shard's register of payout runs. */
public final class Runs implements Encodable {
    static final String FILED_AS = "run";

    private static final int MAX_OPEN = 100;

    private final Map<String, Run> open = new LinkedHashMap<>();
    private final Filed<Run> finished;
    private final Notices notices;
    final Trail ids;

    Runs(ShardHistory history, Notices notices) {
        finished = new Filed<>(history, FILED_AS, Run::read);
        ids = Trail.named(history, "runs");
        this.notices = notices;
    }

    public Collection<Run> open() {
        return Collections.unmodifiableCollection(open.values());
    }

    @Nullable
    Run find(String id) {
        Run run = open.get(id);
        return run != null ? run : finished.find(id);
    }

    boolean isFull() {
        return open.size() >= MAX_OPEN || notices.isFull();
    }

    /** The other half is kept for the schedules that have none open, and for clients. */
    boolean isHalfFull() {
        return open.size() >= MAX_OPEN / 2;
    }

    Reply start(String id, Terms terms, String schedule, long nowMs, Effects effects) {
        Run known = find(id);
        if (known != null) {
            return known.terms().equals(terms) ? Reply.of(known) : Verdict.ID_REUSED;
        }
        if (isFull()) {
            return Verdict.TOO_MANY_OPEN;
        }
        Run run = new Run(id, terms, schedule, nowMs, false, 0, new Progress());
        open.put(id, run);
        effects.accepted(Act.of("run.started", id).worth(terms.currency(), 0));
        ids.add(out -> out.text(id));
        notices.add(new FinanceCommand.StartSweep(id, terms));
        return Reply.of(run);
    }

    Reply cancel(String id, Effects effects) {
        Run run = open.get(id);
        if (run != null && !run.canceled()) {
            open.put(id, run.cancel());
            effects.accepted(Act.of("run.canceled", id));
            notices.add(new FinanceCommand.StopSweep(id));
        }
        return Finance.found(find(id));
    }

    Reply finish(String id, Progress summary, long nowMs) {
        Run run = open.remove(id);
        if (run != null) {
            finished.add(id, run.finish(summary, nowMs));
        }
        return Verdict.OK;
    }

    @Override
    public void write(Encoder out) {
        out.list(open.values(), Run::write);
    }

    void load(Decoder in) {
        in.list(Run::read).forEach(run -> open.put(run.id(), run));
    }
}
