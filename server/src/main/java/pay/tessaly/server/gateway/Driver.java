package pay.tessaly.server.gateway;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.service.Leader;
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
    private final Consumer<Outcome> toNextLeader;
    private final Map<OperationRef, Resolution> open = new HashMap<>();
    private boolean ended;

    public Driver(GatewayDesk desk, Loop loop, Leader leader, Consumer<Outcome> toNextLeader) {
        this.desk = desk;
        this.loop = loop;
        this.leader = leader;
        this.toNextLeader = toNextLeader;
    }

    /** Takes on a call that has just been committed. */
    public void start(GatewayCall call) {
        int attemptsBefore = call.ref().attempt() - 1;
        add(call, 0).startAfter(attemptsBefore == 0 ? 0 : Resolution.pauseMs(attemptsBefore - 1, loop.random()));
    }

    /** Takes on a call that an earlier leader may have sent. */
    public void inherit(GatewayCall call) {
        add(call, Math.max(0, loop.wallMs() - call.sinceMs()) + CLOCK_SKEW_MS)
                .startAfter(1 + loop.random().nextLong(TAKE_OVER_SPREAD_MS));
    }

    private Resolution add(GatewayCall call, long ageMs) {
        Resolution resolution = new Resolution(this, call, ageMs);
        open.put(call.ref(), resolution);
        return resolution;
    }

    /** The call's outcome is committed. It may have come by a callback. */
    public void settled(OperationRef ref) {
        Resolution resolution = open.remove(ref);
        if (resolution != null) {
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
        if (ended) {
            toNextLeader.accept(outcome);
        } else if (!resolution.isOver()) {
            leader.propose(Command.settle(outcome));
        }
    }

    public void end() {
        ended = true;
        open.values().forEach(resolution -> resolution.end(false));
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
