package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.money.saga.OperationRef;

/** One leader's side of each {@link Briefing}: the one that it gets, and the one that it gives. */
public final class Briefings {
    private static final long NO_MARK = -1;

    private final CallDispatcher dispatcher;
    private final Leader leader;

    /** On calls that a restored cluster holds back from the dispatcher. Their waits don't run meanwhile. */
    private final Map<OperationRef, Briefing.Note> held = new HashMap<>();

    /** The marks of the only copies of earlier leaders that may have run. */
    private final Map<OperationRef, List<Long>> marked = new HashMap<>();

    /** Apart, since a refusal can overtake the note that has its mark. */
    private final Map<OperationRef, Set<Long>> refused = new HashMap<>();

    /** After the term: the marks of the copies whose answers a later leader should hear of. */
    private final Map<InFlightCall, Long> underWay = new HashMap<>();

    /** After the term: the notes for the next leader, by their {@link #rank}. */
    private final Map<Integer, List<Briefing.Note>> toGive = new TreeMap<>();

    private AtomicInteger lastAnswers = new AtomicInteger();
    private Consumer<Briefing.Refusal> send = _ -> {};

    Briefings(CallDispatcher dispatcher, Leader leader) {
        this.dispatcher = dispatcher;
        this.leader = leader;
    }

    /** For a call that this leader has opened, and holds back. */
    public void holdUnsent(OperationRef ref) {
        held.put(ref, new Briefing.Note(ref, Briefing.Copies.NONE_OF_OURS, null, 0));
    }

    /**
     * @param mayBeHeld whether a call that the dispatcher lacks may yet come to it
     * @param takeOver inherits a call's saga, if that has yet to be done
     */
    public void take(Briefing briefing, boolean mayBeHeld, Consumer<OperationRef> takeOver) {
        if (briefing.lastEntry() + 1 != leader.firstEntry()) {
            return;
        }
        dispatcher.slices().forEach(briefing.notes().iterator(), (Briefing.Note note) -> {
            takeOver.accept(note.ref());
            if (mayBeHeld || dispatcher.find(note.ref()) != null) {
                take(note);
            }
        });
    }

    private void take(Briefing.Note note) {
        if (note.copies() == Briefing.Copies.ONLY_MARKED) {
            marked.put(note.ref(), note.marks());
            adoptIfAllRefused(note.ref());
        } else {
            adopt(note);
        }
    }

    /** @param mayBeHeld whether a call that the dispatcher lacks may yet come to it */
    public void take(Briefing.Refusal refusal, boolean mayBeHeld) {
        if (mayBeHeld || dispatcher.find(refusal.ref()) != null) {
            refused.computeIfAbsent(refusal.ref(), _ -> new HashSet<>()).add(refusal.mark());
            adoptIfAllRefused(refusal.ref());
        }
    }

    private void adoptIfAllRefused(OperationRef ref) {
        if (marked.containsKey(ref) && awaitedOf(ref).isEmpty()) {
            marked.remove(ref);
            adopt(Briefing.Note.awaiting(ref, List.of()));
        }
    }

    private List<Long> awaitedOf(OperationRef ref) {
        List<Long> marks = new ArrayList<>(marked.getOrDefault(ref, List.of()));
        marks.removeAll(refused.getOrDefault(ref, Set.of()));
        return marks;
    }

    private void adopt(Briefing.Note note) {
        InFlightCall inFlightCall = dispatcher.find(note.ref());
        if (inFlightCall == null) {
            held.put(note.ref(), note);
        } else {
            inFlightCall.adopt(note);
        }
    }

    void takenOver(InFlightCall inFlightCall, OperationRef ref) {
        Briefing.Note note = held.remove(ref);
        if (note != null) {
            inFlightCall.adopt(note);
        }
    }

    void settled(OperationRef ref) {
        if (!held.isEmpty() || !marked.isEmpty() || !refused.isEmpty()) {
            held.remove(ref);
            marked.remove(ref);
            refused.remove(ref);
        }
    }

    /**
     * Begins the next leader's briefing, once the term as leader has ended.
     *
     * @param awaited counts the briefing until it is given, and each answer that a later leader should hear of until it has come
     */
    void begin(Consumer<Briefing.Refusal> toAnyLeader, AtomicInteger awaited) {
        send = toAnyLeader;
        lastAnswers = awaited;
        awaited.incrementAndGet();
        held.values().forEach(this::keep);
    }

    /** For a call that is about to be given up. */
    void include(InFlightCall inFlightCall) {
        Briefing.Note note = noteOn(inFlightCall);
        if (note != null && !keep(note)) {
            underWay.remove(inFlightCall);
        } else if (note != null && underWay.containsKey(inFlightCall)) {
            lastAnswers.incrementAndGet();
        }
    }

    private boolean keep(Briefing.Note note) {
        List<Briefing.Note> notes = toGive.computeIfAbsent(rank(note), _ -> new ArrayList<>());
        return notes.size() < Briefing.MAX_NOTES && notes.add(note);
    }

    /** Once every call is included. */
    void give(Consumer<Briefing> toNextLeader) {
        List<Briefing.Note> notes = toGive.values().stream()
                .flatMap(List::stream)
                .limit(Briefing.MAX_NOTES)
                .toList();
        toGive.clear();
        if (!notes.isEmpty()) {
            toNextLeader.accept(new Briefing(leader.lastEntry(), notes));
        }
        lastAnswers.decrementAndGet();
    }

    /** If there are too many, those that only save a second are left out first. */
    private static int rank(Briefing.Note note) {
        if (note.copies() == Briefing.Copies.NONE) {
            return Priority.of(note.ref().kind()).isTransfer() || note.ref().kind() == OperationRef.Kind.REVERSAL
                    ? 1
                    : 2;
        }
        return note.copies() == Briefing.Copies.FIRST_UNDER_WAY ? 2 : 0;
    }

    /** It marks a copy that is under way, if only that one and those that are marked already may have run. */
    private Briefing.@Nullable Note noteOn(InFlightCall inFlightCall) {
        if (!inFlightCall.isUnshown()) {
            return null;
        }
        CallSafety safety = inFlightCall.safety();
        Briefing.Note note = plainNoteOn(inFlightCall, safety);
        if (note != null && note.copies() == Briefing.Copies.FIRST_UNDER_WAY && inFlightCall.isSending()) {
            underWay.put(inFlightCall, NO_MARK);
        }
        boolean hasOnlyMetRefusals = safety == null || !safety.hasUnansweredCopy();
        if (note != null || !inFlightCall.givesMoney() || !hasOnlyMetRefusals) {
            return note;
        }
        OperationRef ref = inFlightCall.ref();
        if (safety != null && safety.mayHaveRun() && !marked.containsKey(ref)) {
            return null;
        }
        List<Long> marks = awaitedOf(ref);
        if (inFlightCall.isSending()) {
            marks.add(dispatcher.loop().random().nextLong(Long.MAX_VALUE));
            underWay.put(inFlightCall, marks.getLast());
        }
        return Briefing.Note.awaiting(ref, marks);
    }

    private Briefing.@Nullable Note plainNoteOn(InFlightCall call, @Nullable CallSafety safety) {
        if (call.isOfSale()
                && dispatcher.level().atLeast(FeatureLevel.V0_5)
                && (safety == null || call.isOnlyUnderWayElsewhere())) {
            return new Briefing.Note(
                    call.ref(), call.isUntouched() ? Briefing.Copies.NONE : Briefing.Copies.FIRST_UNDER_WAY, null, 0);
        }
        if (safety == null) {
            return call.isUntouched() && call.givesMoney()
                    ? new Briefing.Note(call.ref(), Briefing.Copies.NONE, null, 0)
                    : null;
        }
        boolean isWordSaved =
                safety.isFailedByOperator() && dispatcher.longProofs().hasWord(call.ref());
        return safety.note(
                call.ref(), call.isSending(), isWordSaved, dispatcher.loop().nowMs());
    }

    /** Takes an answer to a call that is over. */
    void answeredLate(InFlightCall inFlightCall, GatewayResult answer) {
        Long mark = underWay.isEmpty() ? null : underWay.remove(inFlightCall);
        if (mark == null) {
            return;
        }
        lastAnswers.decrementAndGet();
        if (mark != NO_MARK && answer.isRefusal()) {
            send.accept(new Briefing.Refusal(inFlightCall.ref(), mark));
        }
    }
}
