package pay.tessaly.backoffice.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.TickedRows;
import pay.tessaly.money.reconcile.TickedRows.Tick;

/**
 * A leader's side of {@link TickedRows}. A row stays in memory until its tick is applied, and the scan looks for a tick before it
 * looks for a row. So each record is matched once, whether the tick, the record or a change of leader comes first.
 */
final class RowTicker {
    /** No row has this seq. */
    static final long NOT_TICKED = 0;

    private static final int TICKS_PER_COMMAND = 250;

    private final TickedRows ticked;
    private final Proposals proposals;
    private final List<Tick> unproposed = new ArrayList<>();

    /** Most shards never tick a row, and needn't look for ticks. */
    private boolean mayHaveTicks;

    /** A checkout's rows and records come together, so its ticks are kept until the turn ends. */
    private @Nullable String lastSubject;

    private List<Tick> lastTicks = List.of();
    private final Map<String, Map<String, Booked>> operationsByRecord = new HashMap<>();

    RowTicker(TickedRows ticked, Proposals proposals) {
        this.ticked = ticked;
        this.proposals = proposals;
        mayHaveTicks = !ticked.isEmpty();
    }

    boolean mayHaveTicks() {
        return mayHaveTicks;
    }

    /** The seq of the row that is ticked off under this key, or {@link #NOT_TICKED}. */
    long seqOf(String subject, long key) {
        for (Tick tick : ticksOf(subject)) {
            if (tick.key() == key) {
                return tick.seq();
            }
        }
        return NOT_TICKED;
    }

    private List<Tick> ticksOf(String subject) {
        if (mayHaveTicks && !subject.equals(lastSubject)) {
            lastSubject = subject;
            lastTicks = ticked.of(subject);
        }
        return lastTicks;
    }

    /** What a record lists, by the gateway's ids. A large checkout is decoded once in a turn, and not for each of its rows. */
    Map<String, Booked> operationsOf(String recordKey, Consumer<Consumer<Booked>> lister) {
        return operationsByRecord.computeIfAbsent(recordKey, _ -> {
            Map<String, Booked> byId = new HashMap<>();
            lister.accept(own -> byId.put(own.movement().id(), own));
            return byId;
        });
    }

    /** Returns false if another row has taken the place, or the subject has no room. */
    boolean tick(Tick tick) {
        if (seqOf(tick.subject(), tick.key()) != NOT_TICKED || lastTicks.size() >= TickedRows.MAX_PER_SUBJECT) {
            return false;
        }
        unproposed.add(tick);
        if (unproposed.size() == TICKS_PER_COMMAND) {
            propose();
        }
        return true;
    }

    /** Sagas and ticks may change after this. */
    void endTurn() {
        operationsByRecord.clear();
        propose();
    }

    private void propose() {
        lastSubject = null;
        if (!unproposed.isEmpty()) {
            mayHaveTicks = true;
            proposals.propose(new ReconcileCommand.TickRows(List.copyOf(unproposed)), unproposed.size());
            unproposed.clear();
        }
    }
}
