package pay.tessaly.server.gateway;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/** Makes the gateway calls of one shard, for as long as one replica leads it. */
public final class Driver {
    /** How far the nodes' times of day may differ. It only decides whether an inherited call is searched for first. */
    private static final long CLOCK_SKEW_MS = 3_600_000;

    /** Inherited calls are mostly under way already, so they are spread out to let their answers come first. */
    private static final long TAKE_OVER_SPREAD_MS = 1000;

    private final GatewayDesk desk;
    private final Loop loop;
    private final Leader leader;
    private final Consumer<Command> toNextLeader;
    private final Map<OperationRef, Resolution> open = new HashMap<>();
    private @Nullable CaptureGroup latestGroup;

    /** When the backup was taken, in a cluster that is recovering from one. */
    private final Supplier<OptionalLong> restoredFromMs;

    /** In a restored cluster, open checkouts that had no authorization at the gateway, and so nothing else either. */
    private final Set<String> provedNew = new HashSet<>();

    /** In a restored cluster, open checkouts with a call that the old cluster never got an outcome for. */
    private final Set<String> provedUnfinished = new HashSet<>();

    private boolean ended;

    public Driver(
            GatewayDesk desk,
            Loop loop,
            Leader leader,
            Supplier<OptionalLong> restoredFromMs,
            Consumer<Command> toNextLeader) {
        this.restoredFromMs = restoredFromMs;
        this.desk = desk;
        this.loop = loop;
        this.leader = leader;
        this.toNextLeader = toNextLeader;
    }

    /** Takes on a call that has just been committed. */
    public void start(GatewayCall call) {
        int attemptsBefore = call.ref().attempt() - 1;
        Resolution resolution = add(call, 0);
        if (attemptsBefore == 0 && call.ref().kind() == OperationRef.Kind.CAPTURE) {
            // A checkout's captures open one after the other, in one commit.
            if (latestGroup == null || !latestGroup.checkout.equals(call.ref().owner())) {
                latestGroup = new CaptureGroup(call.ref().owner());
            }
            latestGroup.join();
            resolution.group = latestGroup;
        }
        resolution.startAfter(attemptsBefore == 0 ? 0 : Resolution.pauseMs(attemptsBefore - 1, loop.random()));
    }

    /** Takes on a call that an earlier leader may have sent. */
    public void inherit(GatewayCall call) {
        add(call, mostAgeMs(call.sinceMs())).startAfter(1 + loop.random().nextLong(TAKE_OVER_SPREAD_MS));
    }

    private long mostAgeMs(long sinceMs) {
        return Math.max(0, loop.wallMs() - sinceMs) + CLOCK_SKEW_MS;
    }

    private Resolution add(GatewayCall call, long ageMs) {
        boolean forgotten = mayBeForgotten(call.ref());
        // The old cluster can't have used a key before both the intent and the backup.
        long keyAgeMs = forgotten
                ? mostAgeMs(Math.min(call.sinceMs(), restoredFromMs.get().orElseThrow()))
                : ageMs;
        Resolution resolution = new Resolution(this, call, keyAgeMs, forgotten);
        if (call.ref().kind() == OperationRef.Kind.CAPTURE && forgotten) {
            String checkout = call.ref().owner();
            resolution.signsOfUndoing = List.of(
                    new OperationRef(OperationRef.Kind.VOID, checkout, "", 1),
                    new OperationRef(
                            OperationRef.Kind.REVERSAL, checkout, call.ref().part(), 1));
        }
        open.put(call.ref(), resolution);
        return resolution;
    }

    /** Whether this cluster may have made the operation after the backup that it was restored from. */
    private boolean mayBeForgotten(OperationRef ref) {
        return isRestored() && !provedNew.contains(ref.owner());
    }

    private boolean isRestored() {
        return restoredFromMs.get().isPresent();
    }

    /** Whether the searches for this checkout's calls may yet show that it completed after the backup. */
    public boolean mayHaveCompleted(String checkout) {
        return isRestored() && !provedUnfinished.contains(checkout);
    }

    void foundNoOutcome(OperationRef ref) {
        boolean isNeededToComplete =
                ref.kind() == OperationRef.Kind.AUTHORIZATION || ref.kind() == OperationRef.Kind.CAPTURE;
        if (isNeededToComplete && isRestored()) {
            provedUnfinished.add(ref.owner());
        }
    }

    /** The checkout was being compensated after the backup. Completing it would credit sellers with refunded money. */
    void foundUndoing(String checkout) {
        leader.propose(new CheckoutCommand.Signal(checkout, CheckoutCommand.Action.CANCEL));
    }

    void foundNoAuthorization(String checkout) {
        if (isRestored()) {
            provedNew.add(checkout);
        }
    }

    public void finished(String sagaKey) {
        if (!provedUnfinished.isEmpty()) {
            provedUnfinished.remove(sagaKey);
            provedNew.remove(sagaKey);
        }
    }

    /** The call's outcome is committed. It may have come by a callback. */
    public void settled(OperationRef ref) {
        Resolution resolution = open.remove(ref);
        // One that is over is a success that its group held back.
        if (resolution != null && !resolution.isOver()) {
            stopGathering(resolution);
            resolution.end(true);
        }
    }

    public void forEachCall(Consumer<GatewayCall> action) {
        open.values().forEach(resolution -> action.accept(resolution.call()));
    }

    public Optional<CallProgress> progress(OperationRef ref) {
        return Optional.ofNullable(open.get(ref)).map(Resolution::progress);
    }

    /** Ends an open call's pause, if it is in one. */
    public void hurry(OperationRef ref) {
        Optional.ofNullable(open.get(ref)).ifPresent(Resolution::hurry);
    }

    /** A decision is true for ever, so one that comes after the tenure is passed on. A dead key's proof isn't. */
    void report(Resolution resolution, Outcome outcome) {
        CaptureGroup group = resolution.group;
        if (group != null && group.isGathering() && outcome.result() == Outcome.Result.SUCCEEDED) {
            resolution.end(true);
            if (group.add(outcome)) {
                group.release(this::commit);
            }
        } else if (ended || !resolution.isOver()) {
            stopGathering(resolution);
            commit(Command.settle(outcome));
        }
    }

    /** This call hasn't simply succeeded, so its siblings' successes shouldn't wait for it. */
    void stopGathering(Resolution resolution) {
        if (resolution.group != null) {
            resolution.group.release(this::commit);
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
        open.values().forEach(resolution -> {
            stopGathering(resolution);
            resolution.end(false);
        });
        open.clear();
    }

    GatewayDesk desk() {
        return desk;
    }

    Loop loop() {
        return loop;
    }

    Leader leader() {
        return leader;
    }
}
