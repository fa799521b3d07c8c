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
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.saga.OperationRef;

/** One leader's side of each {@link Briefing}: the one that it gets, and the one that it gives. */
public final class Briefings {
    /** Late notes that come this close together share a message. */
    private static final long GATHER_MS = 50;

    private final CallDispatcher dispatcher;
    private final Leader leader;

    /** On calls that a restored cluster holds back from the dispatcher. Their waits don't run meanwhile. */
    private final Map<OperationRef, Briefing.Note> held = new HashMap<>();

    /** After the term: the calls whose answers the next leader should hear of. */
    private final Set<InFlightCall> underWay = new HashSet<>();

    private final List<Briefing.Note> late = new ArrayList<>();
    private AtomicInteger lastAnswers = new AtomicInteger();
    private Consumer<List<Briefing.Note>> send = _ -> {};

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
    void give(Collection<InFlightCall> open, Consumer<Briefing> toNextLeader, AtomicInteger awaited) {
        boolean mayRuleOutAll = dispatcher.level().atLeast(FeatureLevel.V0_4);
        long lastEntry = leader.lastEntry();
        send = notes -> toNextLeader.accept(new Briefing(lastEntry, notes));
        List<Briefing.Note> notes = Stream.concat(
                        held.values().stream(),
                        open.stream().map(InFlightCall::note).filter(Objects::nonNull))
                .filter(note -> mayRuleOutAll || !note.copies().rulesOutAll())
                .sorted(Comparator.comparing(note -> note.copies() == Briefing.Copies.NONE))
                .limit(Briefing.MAX_NOTES)
                .toList();
        if (!notes.isEmpty()) {
            send.accept(notes);
        }
        if (mayRuleOutAll) {
            open.stream()
                    .filter(InFlightCall::awaitsOnlyCopy)
                    .limit(Briefing.MAX_NOTES)
                    .forEach(underWay::add);
            lastAnswers = awaited;
            awaited.addAndGet(underWay.size());
        }
    }

    /** Takes an answer to a call that is over. */
    void answeredLate(InFlightCall inFlightCall, GatewayResult answer) {
        if (underWay.isEmpty() || !underWay.remove(inFlightCall)) {
            return;
        }
        lastAnswers.decrementAndGet();
        boolean rejected = answer == GatewayResult.Nothing.REJECTED;
        if (!rejected && !(answer instanceof GatewayResult.Throttled)) {
            return;
        }
        if (late.isEmpty()) {
            dispatcher.loop().schedule(GATHER_MS, () -> {
                send.accept(List.copyOf(late));
                late.clear();
            });
        }
        late.add(new Briefing.Note(
                inFlightCall.ref(), rejected ? Briefing.Copies.ALL_REJECTED : Briefing.Copies.NONE, null, 0));
    }
}
