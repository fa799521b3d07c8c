package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

    /** @param mayBeHeld whether a call that the dispatcher lacks may yet come to it */
    public void take(Briefing briefing, boolean mayBeHeld) {
        if (briefing.lastEntry() + 1 != leader.firstEntry()) {
            return;
        }
        for (Briefing.Note note : briefing.notes()) {
            if (!mayBeHeld && dispatcher.find(note.ref()) == null) {
                continue;
            }
            if (note.copies() == Briefing.Copies.ONLY_MARKED) {
                marked.put(note.ref(), note.marks());
                adoptIfAllRefused(note.ref());
            } else {
                adopt(note);
            }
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

    /** Only once the term as leader has ended. */
    void give(
            Collection<InFlightCall> open,
            Consumer<Briefing> toNextLeader,
            Consumer<Briefing.Refusal> toAnyLeader,
            AtomicInteger awaited) {
        List<Briefing.Note> notes = Stream.concat(
                        held.values().stream(), open.stream().map(this::noteOn).filter(Objects::nonNull))
                .sorted(Comparator.comparingInt(Briefings::rank))
                .limit(Briefing.MAX_NOTES)
                .toList();
        if (!notes.isEmpty()) {
            toNextLeader.accept(new Briefing(leader.lastEntry(), notes));
        }
        Set<OperationRef> noted = notes.stream().map(Briefing.Note::ref).collect(Collectors.toSet());
        underWay.keySet().removeIf(inFlightCall -> !noted.contains(inFlightCall.ref()));
        send = toAnyLeader;
        lastAnswers = awaited;
        awaited.addAndGet(underWay.size());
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
        Briefing.Note note = inFlightCall.note();
        if (note != null && note.copies() == Briefing.Copies.FIRST_UNDER_WAY && inFlightCall.isSending()) {
            underWay.put(inFlightCall, NO_MARK);
        }
        if (note != null || !inFlightCall.hasOnlyMetRefusals()) {
            return note;
        }
        OperationRef ref = inFlightCall.ref();
        if (inFlightCall.mayHaveRun() && !marked.containsKey(ref)) {
            return null;
        }
        List<Long> marks = awaitedOf(ref);
        if (inFlightCall.isSending()) {
            marks.add(dispatcher.loop().random().nextLong(Long.MAX_VALUE));
            underWay.put(inFlightCall, marks.getLast());
        }
        return Briefing.Note.awaiting(ref, marks);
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
