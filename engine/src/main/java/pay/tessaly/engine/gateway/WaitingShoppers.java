package pay.tessaly.engine.gateway;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.admission.Crowd;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.admission.MemoryRoom;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.engine.admission.Work;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Challenges;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * Finds out how the {@link Challenges} of one leader's checkouts at one gateway have ended: from a callback, by a read when the client says
 * that the shopper is back, or by a read when one falls due. It only reads, and saves nothing, since the next leader finds
 * them due as well.
 *
 * <p>A shopper who passed in time isn't timed out because a read was late or skipped. A wait is given up only after a
 * {@link #lookLast last read}, which is sent after the deadline and never skipped, and so shows every pass before it.
 */
public final class WaitingShoppers {
    /** In a crowd that the gateway's limit can't read in time, so few reads wait at once that they hold nothing else up. */
    private static final int MAX_QUEUED = 16;

    /** One that waits longer for such a place misses its turn, since the deadlines behind it must not wait. */
    private static final long MAX_WAIT_MS = 1000;

    /** By then a new leader has read every shopper that it inherited, with time for a queue. */
    private static final long ALL_MET_MS = Challenge.LOOK_EVERY_MS + 5000;

    private static final int READS_FOR_A_RETURN = 5;

    /** A read that is refused is repeated this often before it is left to the next. */
    private static final int MAX_REFUSED_LOOKS = 4;

    /**
     * A gateway that keeps answering with something else won't show a pass. After about a minute of that the void goes out, and
     * shows as stuck if it fails too. A read that gets no answer, or is refused, doesn't count.
     */
    private static final int MAX_USELESS_LAST_LOOKS = 20;

    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    private final GatewayScheduler scheduler;
    private final MemoryRoom memory;
    private final Predicate<String> mustWait;
    private final Set<Attempt> due = new HashSet<>();

    /** Of those, the ones that have no place in the gateway's queue yet, and since when. */
    private final SequencedMap<Attempt, Long> unqueued = new LinkedHashMap<>();

    private int queued;

    /** By attempt whose shopper is back, how many reads are left. */
    private final Map<Attempt, Integer> returned = new HashMap<>();

    /** The attempts whose deadline has passed, until their last read is answered. */
    private final Set<Attempt> lastLooks = new HashSet<>();

    /** Of those, the ones whose read has failed. */
    private final Set<Attempt> unanswered = new HashSet<>();

    /** The captures that each will bring, by its id's hash: a collision only leaves one uncounted. */
    private final Int2IntMap crowd = new Int2IntOpenHashMap();

    /** At most this many were parked before this term, and have yet to be met. */
    private long unmet;

    private final long ledSinceMs;
    private final PaceTrial trial;

    private final ArrayDeque<LastLook> unqueuedLastLooks = new ArrayDeque<>();
    private int queuedLastLooks;

    /** Those that have failed before. While they go on failing, few queue at once, so that they take no turns from other calls. */
    private final ArrayDeque<LastLook> repeatedLastLooks = new ArrayDeque<>();

    private boolean repeatsFail;

    /** A read may be answered or repeated after its challenge has failed and the next card's has begun. It then says nothing of that one. */
    private record Attempt(String id, int number) {
        Attempt(Checkout checkout) {
            this(checkout.key(), checkout.steps().attemptCount());
        }
    }

    private record LastLook(Attempt attempt, int failures, int useless, Runnable giveUp) {}

    private record Wait(Attempt attempt, GatewayCall call, Challenge challenge, int bytes) {}

    WaitingShoppers(
            Orchestrator orchestrator,
            CallDispatcher dispatcher,
            GatewayScheduler scheduler,
            MemoryRoom memory,
            Predicate<String> mustWait) {
        this.memory = memory;
        this.scheduler = scheduler;
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
        this.mustWait = mustWait;
        trial = new PaceTrial(dispatcher.leader(), dispatcher.loop(), scheduler.budget(), this::readInVain);
        ledSinceMs = dispatcher.loop().wallMs();
    }

    void expectInherited() {
        expect(orchestrator.parkedHolds().mostUrgent());
        if (unmet > 0) {
            dispatcher.leader().later(ALL_MET_MS, () -> expect(0));
        }
    }

    private void expect(long shoppers) {
        budget().crowd().expect(shoppers - unmet);
        unmet = shoppers;
    }

    /** Keeps the node's {@link Crowd} up to date. A new leader meets each of those that it inherits at their next read. */
    void changed(Checkout checkout) {
        int hash = checkout.key().hashCode();
        if (crowd.containsKey(hash)) {
            budget().crowd().leave(crowd.remove(hash));
        } else if (unmet > 0
                && checkout.awaitsShopper()
                && checkout.steps().authorization().sinceMs() < ledSinceMs) {
            expect(unmet - 1);
        }
        if (checkout.awaitsShopper()) {
            int captures = Crowd.capturesOf(checkout);
            crowd.put(hash, captures);
            budget().crowd().join(captures);
            trial.lookAt(checkout.key());
        }
    }

    void end() {
        crowd.values().forEach((int captures) -> budget().crowd().leave(captures));
        crowd.clear();
        expect(0);
    }

    /** How many are awake for a read that is still to be made or answered. */
    int unreadCount() {
        return due.size() + lastLooks.size() - unanswered.size();
    }

    /** How many have expired, and wait for a last read that has failed so far. */
    int unansweredCount() {
        return unanswered.size();
    }

    /** Reads one that has fallen due but not expired, and parks it again if its shopper isn't done. Repeat it until then. */
    public void lookAt(Checkout checkout) {
        long nowMs = dispatcher.loop().nowMs();
        var attempt = new Attempt(checkout);
        if (!mustWait.test(attempt.id) && due.add(attempt)) {
            look(attempt, 0);
        } else if (nowMs - unqueued.getOrDefault(attempt, nowMs) > MAX_WAIT_MS) {
            unqueued.remove(attempt);
            looked(attempt, false);
        }
    }

    private void look(Attempt attempt, int refusals) {
        if (!budget().canReadCrowd()) {
            unqueued.put(attempt, dispatcher.loop().nowMs());
            queueSome();
            return;
        }
        enqueue(Priority.SHOPPER_READ, () -> {
            if (!budget().canReadCrowd()) {
                // The limit has turned out lower than it seemed when this read was queued.
                budget().spend(Priority.SHOPPER_READ, -1);
                look(attempt, refusals);
                return;
            }
            read(attempt, answer -> {
                if (answer instanceof GatewayResult.Throttled && refusals < MAX_REFUSED_LOOKS) {
                    long pauseMs =
                            RetrySchedule.pauseMs(refusals, dispatcher.loop().random());
                    dispatcher.leader().later(pauseMs, () -> look(attempt, refusals + 1));
                } else {
                    looked(attempt, isOver(answer));
                }
            });
        });
    }

    private void queueSome() {
        while (queued < MAX_QUEUED && !unqueued.isEmpty()) {
            Attempt attempt = unqueued.pollFirstEntry().getKey();
            queued++;
            enqueue(Priority.PAYOUT_POLL, () -> {
                queued--;
                read(attempt, answer -> looked(attempt, isOver(answer)));
                queueSome();
            });
        }
    }

    private void looked(Attempt attempt, boolean over) {
        due.remove(attempt);
        // It may have ended long before its read did, and have left the disk.
        if (!over && orchestrator.isInMemory(attempt.id)) {
            dispatcher.leader().propose(new CheckoutCommand.Signal(attempt.id, CheckoutCommand.Action.LOOK_LATER));
        }
    }

    /** Reads one that has expired, and runs {@code giveUp} unless its shopper passed in time. Repeat it until either shows. */
    public void lookLast(Checkout checkout, Runnable giveUp) {
        var attempt = new Attempt(checkout);
        if (!mustWait.test(attempt.id) && lastLooks.add(attempt)) {
            queueLast(new LastLook(attempt, 0, 0, giveUp));
        }
    }

    private void queueLast(LastLook look) {
        (look.failures == 0 ? unqueuedLastLooks : repeatedLastLooks).add(look);
        queueSomeLast();
    }

    private @Nullable LastLook nextLastLook() {
        boolean hasPlace = queuedLastLooks < MAX_QUEUED;
        if (!hasPlace && !budget().canReadCrowd()) {
            return null;
        }
        LastLook first = unqueuedLastLooks.poll();
        return first == null && (hasPlace || !repeatsFail) ? repeatedLastLooks.poll() : first;
    }

    private void queueSomeLast() {
        for (LastLook next = nextLastLook(); next != null; next = nextLastLook()) {
            LastLook look = next;
            queuedLastLooks++;
            enqueue(Priority.SHOPPER_READ, () -> {
                queuedLastLooks--;
                read(look.attempt, answer -> lookedLast(look, answer));
                queueSomeLast();
            });
        }
    }

    private void lookedLast(LastLook look, @Nullable GatewayResult answer) {
        Wait wait = waitOf(look.attempt);
        if (unanswered.remove(look.attempt) && answer != null) {
            repeatsFail = !answer.isOperation();
        }
        if (answer == null || wait == null || passedInTime(wait, answer)) {
            lastLooks.remove(look.attempt);
        } else if (answer.isOperation() || look.useless >= MAX_USELESS_LAST_LOOKS) {
            lastLooks.remove(look.attempt);
            look.giveUp.run();
        } else {
            unanswered.add(look.attempt);
            var next = new LastLook(
                    look.attempt, look.failures + 1, look.useless + (answer.isAnswer() ? 1 : 0), look.giveUp);
            long pauseMs =
                    RetrySchedule.pauseMs(look.failures + 2, dispatcher.loop().random());
            dispatcher.leader().later(pauseMs, () -> queueLast(next));
        }
    }

    /** A few reads follow, since one may be lost, or be ahead of the gateway's own news. */
    void shopperReturned(String id) {
        Wait wait = waitOf(id);
        if (wait != null && !mustWait.test(id) && returned.put(wait.attempt, READS_FOR_A_RETURN) == null) {
            readForReturn(wait.attempt);
        }
    }

    private void readForReturn(Attempt attempt) {
        returned.merge(attempt, -1, Integer::sum);
        Runnable send = () -> read(attempt, answer -> {
            int left = returned.getOrDefault(attempt, 0);
            if (isOver(answer) || left == 0) {
                returned.remove(attempt);
            } else {
                long pauseMs = RetrySchedule.pauseMs(
                        READS_FOR_A_RETURN - left, dispatcher.loop().random());
                dispatcher.leader().later(pauseMs, () -> readForReturn(attempt));
            }
        });
        if (budget().mustQueue(Priority.AUTHORIZATION)) {
            enqueue(Priority.AUTHORIZATION, send);
        } else {
            send.run();
        }
    }

    /** A callback's reference names its payment attempt, but not which of that one's keys made it. */
    void calledBack(Outcome outcome, long fingerprint) {
        Wait wait = waitOf(outcome.ref().owner());
        if (wait == null
                || !wait.call.ref().part().equals(outcome.ref().part())
                || mustWait.test(outcome.ref().owner())) {
            return;
        }
        if (gateway().makes(wait.call, fingerprint, wait.challenge.operation().equals(outcome.operation()))) {
            if (takeRoom(wait)) {
                dispatcher.leader().propose(Command.settle(outcome.about(wait.call.ref())));
            }
        } else {
            scheduler.mismatchedCallback(outcome.ref());
        }
    }

    /** @param then gets the answer, or null if there is nothing for this leader to read */
    private void read(Attempt attempt, Consumer<@Nullable GatewayResult> then) {
        Wait wait = dispatcher.mayCall() ? waitOf(attempt) : null;
        if (wait == null) {
            then.accept(null);
            return;
        }
        long askedMs = dispatcher.loop().nowMs();
        gateway().read(wait.call, wait.challenge.operation(), answer -> {
            scheduler.observeRead(Priority.SHOPPER_READ, answer, askedMs);
            if (passedInTime(wait, answer) && answer instanceof GatewayResult.Decided passed && takeRoom(wait)) {
                Outcome hold = passed.toOutcome(wait.call.ref()).readableAt(dispatcher.level());
                dispatcher.commit(new CheckoutCommand.PassedInTime(attempt.id, hold.captureBeforeMs()));
            } else if (answer instanceof GatewayResult.Decided decided && !decided.succeeded() && takeRoom(wait)) {
                dispatcher.commit(Command.settle(decided.toOutcome(wait.call.ref())));
            }
            dispatcher.leader().ifLeading(() -> then.accept(dispatcher.mayCall() ? answer : null));
        });
    }

    /**
     * No room is kept for a checkout that waits on disk, since most of a crowd may have walked away. It is taken as the wait ends, however long
     * the read took. Without room the news is dropped, and the read that falls due finds it.
     */
    private boolean takeRoom(Wait wait) {
        return orchestrator.isInMemory(wait.attempt.id) || memory.takeToWake(Work.SHOPPER, wait.bytes, budget());
    }

    private boolean readInVain(String id, Consumer<Boolean> then) {
        Wait wait = dispatcher.mayCall() && !mustWait.test(id) ? waitOf(id) : null;
        if (wait != null) {
            long askedMs = dispatcher.loop().nowMs();
            gateway().read(wait.call, wait.challenge.operation(), answer -> {
                scheduler.observeUnqueued(answer, askedMs);
                then.accept(!answer.isSilence());
            });
        }
        return wait != null;
    }

    private static boolean isOver(@Nullable GatewayResult answer) {
        return answer == null || answer instanceof GatewayResult.Decided;
    }

    private boolean passedInTime(Wait wait, GatewayResult answer) {
        return answer instanceof GatewayResult.Decided decided
                && decided.succeeded()
                && decided.operation().equals(wait.challenge.operation())
                && !wait.challenge.hasExpired(countsAsPassedMs(decided));
    }

    /** A pass was made no later than now, and no later than the gateway says. */
    private long countsAsPassedMs(GatewayResult.Decided pass) {
        return Math.min(pass.passedAtMs(), dispatcher.loop().wallMs());
    }

    private @Nullable Wait waitOf(Attempt attempt) {
        Wait wait = waitOf(attempt.id);
        return wait != null && wait.attempt.equals(attempt) ? wait : null;
    }

    /** That of the checkout's latest attempt. */
    private @Nullable Wait waitOf(String id) {
        Checkout checkout = orchestrator.findIdle(id);
        Challenge challenge = checkout == null ? null : checkout.challenge();
        if (checkout == null || challenge == null) {
            return null;
        }
        Order order = checkout.order();
        OperationRef ref = Challenges.authorizationOf(checkout);
        var holding = new GatewayCall.Holding("", checkout.steps().holdTermsAt(checkout.gateway()));
        return new Wait(
                new Attempt(checkout),
                new GatewayCall(ref, checkout.gateway(), 0, order.cardTotal(), order.currency(), "", holding),
                challenge,
                checkout.mostBytes());
    }

    private void enqueue(Priority priority, Runnable send) {
        budget().enqueue(
                        priority,
                        false,
                        dispatcher.loop(),
                        () -> dispatcher.leader().ifLeading(send));
    }

    private GatewayBudget budget() {
        return scheduler.budget();
    }

    private Gateway gateway() {
        return scheduler.gateway();
    }
}
