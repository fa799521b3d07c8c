package pay.tessaly.engine.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.admission.BackgroundPace;
import pay.tessaly.engine.admission.LostCommits;
import pay.tessaly.engine.admission.MemoryRoom;
import pay.tessaly.engine.admission.Work;
import pay.tessaly.engine.gateway.EarlyCaptures;
import pay.tessaly.engine.gateway.ShoppersByGateway;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Waking;
import pay.tessaly.money.saga.SagaBytes;
import pay.tessaly.money.saga.WakeQueue;

/**
 * A leader's part in timing checkouts out. A million holds may end in one second, so they are woken from the history a
 * few at a time, and voided with what the gateway can spare. Nothing here needs saving: a woken hold stays in memory,
 * where the next leader finds it.
 *
 * <p>Each gateway's checkouts are woken and counted apart, since they stay in memory while it is down. Only one that was woken within
 * those bounds is timed out here.
 */
final class CheckoutExpiry {
    private static final long SCAN_EVERY_MS = 1000;

    /** Each step reads the history on every replica's event loop, so steps are small and apart. */
    private static final long STEP_EVERY_MS = 10;

    private static final int DEADLINES_A_STEP = 64;
    private static final int PARKINGS_A_STEP = 256;

    /** Waking keeps this far ahead of the reads. */
    private static final int MAX_UNREAD = 1000;

    /** Bounds the holds that are awake only to be voided. Each gateway has an equal part of this and the next two. */
    private static final int MAX_UNVOIDED = 10_000;

    /** Those whose void or last read the gateway keeps waiting hold nothing up, short of half the shard's open checkouts. */
    private static final int MAX_ENDING = 50_000;

    /** Challenges are woken beyond that, so that they have room which no number of holds can take. */
    private static final int MAX_ENDING_FOR_CHALLENGES = 80_000;

    private static final int MAX_VOIDS_A_TICK = 200;

    private final Loop loop;
    private final Leader leader;
    private final Orchestrator orchestrator;
    private final ShoppersByGateway shoppers;
    private final Predicate<String> mustWait;
    private final UnaryOperator<List<String>> takeSpareCalls;
    private final EarlyCaptures earlyCaptures;
    private final MemoryRoom memory;
    private final BackgroundPace pace;

    /** By {@link Checkout#place}. */
    private final List<EndingCheckouts> endings = new ArrayList<>();

    /** Checkouts that may have become idle before the shard could park them. */
    private final ArrayDeque<String> unparked = new ArrayDeque<>();

    private boolean listedUnparked;
    private boolean stepping;
    private long nextScanMs = Long.MIN_VALUE;

    /**
     * @param mustWait whether a checkout may not be given up yet
     * @param takeSpareCalls picks the holds whose gateways have a call to spare
     */
    CheckoutExpiry(
            Loop loop,
            Leader leader,
            Orchestrator orchestrator,
            ShoppersByGateway shoppers,
            Predicate<String> mustWait,
            UnaryOperator<List<String>> takeSpareCalls,
            EarlyCaptures earlyCaptures,
            MemoryRoom memory) {
        this.memory = memory;
        this.earlyCaptures = earlyCaptures;
        this.loop = loop;
        this.leader = leader;
        this.orchestrator = orchestrator;
        this.shoppers = shoppers;
        this.mustWait = mustWait.or(id -> LostCommits.holdUp(leader, orchestrator.level(), id));
        this.takeSpareCalls = takeSpareCalls;
        pace = new BackgroundPace(loop, leader);
    }

    private EndingCheckouts endingAt(int place) {
        while (endings.size() <= place) {
            endings.add(new EndingCheckouts());
        }
        return endings.get(place);
    }

    /** One that a change has parked again has a new entry in its index, and so waits for its turn. */
    void changed(Checkout checkout) {
        shoppers.changed(checkout);
        String id = checkout.key();
        EndingCheckouts ending = endingAt(checkout.place());
        boolean isDue = checkout.isIdle() && hasExpired(checkout) && orchestrator.isInMemory(id);
        // A decline may come before the void, and the next card then has its own time.
        if (ending.contains(id)
                && (checkout.awaitsMethod() || !orchestrator.isInMemory(id) || (!isDue && ending.isUnvoided(id)))) {
            ending.remove(id);
        }
        if (isDue) {
            fellDue(checkout);
        }
    }

    /** One whose shopper still has time is only asked about. One whose shopper has none is asked about first. */
    private void fellDue(Checkout idle) {
        Challenge challenge = idle.challenge();
        if (idle.awaitsMethod()) {
            // It has nothing to void, so it needs no call to be spare.
            if (!mustWait.test(idle.key())) {
                expire(idle.key());
            }
        } else if (challenge == null || endingAt(idle.place()).contains(idle.key())) {
            endingAt(idle.place()).queue(idle);
        } else if (challenge.hasExpired(loop.wallMs())) {
            shoppers.of(idle).lookLast(idle, () -> giveUp(idle.key()));
        } else {
            shoppers.of(idle).lookAt(idle);
        }
    }

    /** A shopper's void is owed within the minute, so it waits for nothing to be spare. */
    private void giveUp(String id) {
        if (orchestrator.isInMemory(id) && isIdle(id) && !mustWait.test(id)) {
            startVoid(id);
        }
    }

    /** A hold ends at the time that it shows, even if its void is far back in the queue. */
    void beforeCapture(String id) {
        if (orchestrator.find(id) instanceof Checkout checkout
                && !checkout.awaitsShopper()
                && hasExpired(checkout)
                && !mustWait.test(id)) {
            expire(id);
        }
    }

    private boolean hasExpired(Checkout checkout) {
        return (checkout.isIdle() || checkout.phase() == Checkout.Phase.HELD) && checkout.dueMs() <= loop.wallMs();
    }

    void tick() {
        if (!leader.holdsLease()) {
            return;
        }
        if (loop.nowMs() >= nextScanMs) {
            scanMemory();
        }
        List.copyOf(endings).forEach(this::voidSome);
        if (!listedUnparked) {
            listedUnparked = true;
            unparked.addAll(orchestrator.undecidedCheckouts());
        }
        if (!stepping) {
            step();
        }
    }

    private void scanMemory() {
        nextScanMs = Long.MAX_VALUE;
        long dueMs = loop.nowMs() + SCAN_EVERY_MS;
        new Slices(loop, leader::later)
                .forEach(orchestrator.overdueCheckouts(loop.wallMs()).iterator(), this::scan, () -> nextScanMs = dueMs);
    }

    /** It may have changed since it was listed. */
    private void scan(String id) {
        if (endings.stream().anyMatch(each -> each.isUnvoided(id))
                || !leader.holdsLease()
                || !orchestrator.isInMemory(id)) {
            return;
        }
        if (orchestrator.find(id) instanceof Checkout checkout && checkout.isIdle()) {
            if (hasExpired(checkout)) {
                fellDue(checkout);
            }
        } else if (!mustWait.test(id)) {
            expire(id);
        }
    }

    private boolean isIdle(String id) {
        return orchestrator.find(id) instanceof Checkout checkout && checkout.isIdle();
    }

    private void voidSome(EndingCheckouts ending) {
        if (ending.unvoidedCount() == 0) {
            return;
        }
        List<String> ready = ending.unvoided()
                .filter(mustWait.negate())
                .limit(MAX_VOIDS_A_TICK)
                .toList();
        for (String id : takeSpareCalls.apply(ready)) {
            startVoid(id);
        }
    }

    private void startVoid(String id) {
        if (orchestrator.find(id) instanceof Checkout checkout) {
            endingAt(checkout.place()).startVoid(checkout);
            expire(id);
        }
    }

    private void expire(String id) {
        earlyCaptures.beforeGivingUp(id);
        leader.propose(new CheckoutCommand.Signal(id, CheckoutCommand.Action.EXPIRE));
    }

    private void step() {
        List<Waking> wakes = orchestrator.parkedHolds().dueQueues(loop.wallMs()).stream()
                .map(this::wakingOf)
                .filter(Objects::nonNull)
                .toList();
        stepping = (!wakes.isEmpty() || !unparked.isEmpty()) && pace.takeStep();
        if (!stepping) {
            return;
        }
        wakes.forEach(each -> leader.propose(new CheckoutCommand.WakeDue(each)));
        if (wakes.stream().allMatch(wake -> wake.queue().urgent())) {
            parkSome();
        }
        leader.later(STEP_EVERY_MS, this::step);
    }

    /** Null if the queue must wait. A mixed one that brings checkouts into memory waits for every gateway. */
    private @Nullable Waking wakingOf(WakeQueue queue) {
        if (queue.isMixed()) {
            boolean mayWake = orchestrator.parkedHolds().isOnlySorted(queue)
                    || IntStream.range(0, shoppers.gatewayCount())
                            .allMatch(place -> limitsAt(place, queue.urgent()) != null);
            return mayWake ? new Waking(queue, DEADLINES_A_STEP, SagaBytes.Limits.NONE) : null;
        }
        SagaBytes.Limits limits = limitsAt(queue.place(), queue.urgent());
        return limits == null ? null : new Waking(queue, DEADLINES_A_STEP, limits);
    }

    /** Null unless more of this gateway's challenges, or of its holds, may be woken now. */
    private SagaBytes.@Nullable Limits limitsAt(int place, boolean urgent) {
        SagaBytes bytes = orchestrator.bytesOfCheckouts();
        SagaBytes.Limits limits = urgent
                ? memory.limitsFor(Work.SHOPPER, place)
                : bytes.within(
                        memory.limitsFor(Work.EXPIRY, place),
                        place,
                        Math.max(0, memory.bytesForEnding() - endingAt(place).bytes()));
        return bytes.hasRoom(place, limits) && (urgent ? hasFewChallenges(place) : hasFewHolds(place)) ? limits : null;
    }

    private boolean hasFewChallenges(int place) {
        return shoppers.unreadCount(place) < MAX_UNREAD
                && endingAt(place).unvoidedCount() + endingCount(place)
                        < MAX_ENDING_FOR_CHALLENGES / shoppers.gatewayCount();
    }

    /** Their index also has the challenges that were parked below V0_4, so it can't ignore the reads altogether. */
    private boolean hasFewHolds(int place) {
        return shoppers.unreadCount(place) < MAX_UNVOIDED
                && endingAt(place).unvoidedCount() < MAX_UNVOIDED / shoppers.gatewayCount()
                && endingCount(place) < MAX_ENDING / shoppers.gatewayCount();
    }

    private int endingCount(int place) {
        return endingAt(place).voidingCount() + shoppers.unansweredCount(place);
    }

    private void parkSome() {
        List<String> idle = new ArrayList<>();
        for (int left = Math.min(PARKINGS_A_STEP, unparked.size()); left > 0; left--) {
            String id = unparked.remove();
            if (isIdle(id)) {
                idle.add(id);
            }
        }
        if (!idle.isEmpty()) {
            leader.propose(new CheckoutCommand.Park(idle));
        }
    }
}
