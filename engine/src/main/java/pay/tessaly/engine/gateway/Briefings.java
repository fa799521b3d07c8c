package pay.tessaly.engine.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.saga.OperationRef;

/** One leader's side of each {@link Briefing}: the one that it gets, and the one that it gives. */
public final class Briefings {
    private final CallDispatcher dispatcher;
    private final Leader leader;

    /** On calls that a restored cluster holds back from the dispatcher. Their waits don't run meanwhile. */
    private final Map<OperationRef, Briefing.Note> held = new HashMap<>();

    Briefings(CallDispatcher dispatcher, Leader leader) {
        this.dispatcher = dispatcher;
        this.leader = leader;
    }

    /** For a call that this leader has opened, and holds back. */
    public void holdUnsent(OperationRef ref) {
        held.put(ref, new Briefing.Note(ref, Briefing.Copies.NONE_OF_OURS, null, 0));
    }

    /** @param mayBeHeld whether a call that the dispatcher lacks may yet come to it */
    public void take(Briefing briefing, boolean mayBeHeld) {
        if (briefing.lastEntry() + 1 != leader.firstEntry()) {
            return;
        }
        for (Briefing.Note note : briefing.notes()) {
            InFlightCall inFlightCall = dispatcher.find(note.ref());
            if (inFlightCall != null) {
                inFlightCall.adopt(note);
            } else if (mayBeHeld) {
                held.put(note.ref(), note);
            }
        }
    }

    void takenOver(InFlightCall inFlightCall, OperationRef ref) {
        Briefing.Note note = held.remove(ref);
        if (note != null) {
            inFlightCall.adopt(note);
        }
    }

    void settled(OperationRef ref) {
        if (!held.isEmpty()) {
            held.remove(ref);
        }
    }

    /** Only once the term as leader has ended. */
    Briefing give(Stream<InFlightCall> open) {
        List<Briefing.Note> notes = Stream.concat(
                        held.values().stream(), open.map(InFlightCall::note).filter(Objects::nonNull))
                .filter(note -> note.copies() != Briefing.Copies.ALL_REJECTED
                        || dispatcher.level().atLeast(FeatureLevel.V0_4))
                .limit(Briefing.MAX_NOTES)
                .toList();
        return new Briefing(leader.lastEntry(), notes);
    }
}
