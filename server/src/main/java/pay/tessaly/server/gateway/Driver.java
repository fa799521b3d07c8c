package pay.tessaly.server.gateway;

import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Invariant;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Saga;

/** Makes the gateway calls of one shard, for as long as one replica leads it. */
public final class Driver {
    /** How far the nodes' times of day may differ. It only decides whether a stored error is outwaited. */
    private static final long CLOCK_SKEW_MS = 3_600_000;

    /** Inherited calls are mostly under way already, so they are spread out to let their answers come first. */
    private static final long TAKE_OVER_SPREAD_MS = 1000;

    private final GatewayScheduler desk;
    private final Loop loop;
    private final Leader leader;
    private final Consumer<Command> toNextLeader;
    private final ObjectOpenHashSet<Resolution> open = new ObjectOpenHashSet<>();
    private final Encoder scratch = new Encoder();
    private final Pauses pauses;
    private final SearchCanary canary;
    private final Supplier<FeatureLevel> level;

    /** By checkout. A void's next attempt opens before its last is settled, so for a moment there are two. */
    private final Map<String, Integer> openVoids = new HashMap<>();

    private final CaptureGatherer gatherer = new CaptureGatherer(this::commit);
    private boolean ended;

    public Driver(
            GatewayScheduler desk,
            Loop loop,
            Leader leader,
            Supplier<FeatureLevel> level,
            Consumer<Command> toNextLeader) {
        pauses = new Pauses(loop);
        canary = new SearchCanary(desk.gateway());
        this.level = level;
        this.desk = desk;
        this.loop = loop;
        this.leader = leader;
        this.toNextLeader = toNextLeader;
    }

    /** Takes on a call that has just been committed. */
    public void start(GatewayCall call) {
        int attemptsBefore = call.ref().attempt() - 1;
        Resolution resolution = add(call, CallSafety.Origin.NOBODY, 0);
        gatherer.opened(resolution, call.ref());
        resolution.startAfter(attemptsBefore == 0 ? 0 : Resolution.pauseMs(attemptsBefore - 1, loop.random()));
    }

    /** Takes on a call that an earlier leader may have sent. */
    public void inherit(GatewayCall call) {
        takeOver(call, CallSafety.Origin.EARLIER_LEADER);
    }

    /** Takes on a call that the lost cluster of a restore may have sent. */
    public void inheritFromLostCluster(GatewayCall call) {
        takeOver(call, CallSafety.Origin.LOST_CLUSTER);
    }

    private void takeOver(GatewayCall call, CallSafety.Origin origin) {
        add(call, origin, mostAgeMs(call.sinceMs()))
                .startAfter(1 + loop.random().nextLong(TAKE_OVER_SPREAD_MS));
    }

    private long mostAgeMs(long sinceMs) {
        return Math.max(0, loop.wallMs() - sinceMs) + CLOCK_SKEW_MS;
    }

    private Resolution add(GatewayCall call, CallSafety.Origin origin, long ageMs) {
        Resolution resolution = new Resolution(this, call, origin, ageMs);
        Invariant.check(open.add(resolution), "an attempt opens once");
        if (call.ref().kind() == OperationRef.Kind.VOID) {
            openVoids.merge(call.ref().owner(), 1, Integer::sum);
        }
        return resolution;
    }

    /**
     * A restored cluster knows that a checkout was being undone by its void, or by the first attempt at a reversal. So a later
     * attempt waits for the void.
     */
    boolean waitsForVoid(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.REVERSAL && ref.attempt() > 1 && openVoids.containsKey(ref.owner());
    }

    /** The call's outcome is committed. It may have come by a callback. */
    public void settled(OperationRef ref) {
        Resolution resolution = find(ref);
        if (resolution != null) {
            open.remove(resolution);
            if (ref.kind() == OperationRef.Kind.VOID) {
                openVoids.computeIfPresent(ref.owner(), (_, count) -> count == 1 ? null : count - 1);
            }
            gatherer.release(resolution);
            resolution.end(true);
        }
    }

    /**
     * Gives up a call whose amount is out of date, if it has never been sent. It ends here before its key is declared dead,
     * and that entry is applied, if ever, before a later leader takes the call on.
     */
    public void withdraw(OperationRef ref) {
        Resolution resolution = find(ref);
        if (resolution != null && resolution.isUntouched()) {
            resolution.end(false);
            leader.propose(Command.settle(new Outcome(ref, Outcome.Result.KEY_DEAD, "")));
        }
    }

    @Nullable
    Resolution find(OperationRef ref) {
        return open.get(new PackedCall(ref, scratch));
    }

    public void forEachCall(Consumer<GatewayCall> action) {
        open.forEach(resolution -> action.accept(resolution.call()));
    }

    /** One for each of the saga's open calls. */
    public List<CallProgress> progress(Saga saga) {
        List<CallProgress> calls = new ArrayList<>();
        saga.forEachOpenCall(call -> {
            Resolution resolution = find(call.ref());
            if (resolution != null) {
                calls.add(resolution.progress().readableAt(level.get()));
            }
        });
        return calls;
    }

    /** Ends an open call's pause, if it is in one. */
    public void hurry(OperationRef ref) {
        Optional.ofNullable(find(ref)).ifPresent(Resolution::hurry);
    }

    /**
     * Takes a callback's outcome, if it is a success that can wait for its siblings'. The callback may then be acknowledged
     * unsaved, since a new leader would ask the gateway again.
     */
    public boolean gather(Outcome outcome) {
        Resolution resolution = find(outcome.ref());
        return resolution != null && gatherer.take(resolution, outcome);
    }

    /** Takes a callback's outcome, if its operation is that of an open call. It too may be acknowledged unsaved. */
    public void calledBack(Outcome outcome, long fingerprint) {
        Resolution resolution = find(outcome.ref());
        if (resolution == null) {
            return;
        }
        if (resolution.isOwn(outcome.operation(), fingerprint)) {
            report(resolution, outcome);
        } else {
            desk.meters().mismatchedCallback(outcome.ref());
        }
    }

    /** A decision is true for ever, so one that comes after the tenure is passed on. A dead key's proof isn't. */
    void report(Resolution resolution, Outcome outcome) {
        if (!gatherer.take(resolution, outcome) && (ended || !resolution.isOver())) {
            gatherer.release(resolution);
            commit(Command.settle(outcome));
        }
    }

    private void commit(Command command) {
        if (ended) {
            toNextLeader.accept(command);
        } else {
            leader.propose(command);
        }
    }

    public void end() {
        ended = true;
        open.forEach(resolution -> {
            gatherer.release(resolution);
            resolution.end(false);
        });
        open.clear();
    }

    GatewayScheduler desk() {
        return desk;
    }

    CaptureGatherer gatherer() {
        return gatherer;
    }

    /** Whether this replica is sure that it still leads. */
    boolean mayCall() {
        return !ended && leader.holdsLease();
    }

    SearchCanary canary() {
        return canary;
    }

    Pauses pauses() {
        return pauses;
    }

    Encoder scratch() {
        return scratch;
    }

    Loop loop() {
        return loop;
    }

    Leader leader() {
        return leader;
    }
}
