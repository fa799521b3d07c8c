package pay.tessaly.engine.recovery;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.CallDispatcher;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Saga;

/**
 * Keeps each call from the {@link CallDispatcher} until the gateway shows its operation, or an operator resumes the cluster.
 * The dispatcher then gets it as one that the lost cluster may have sent, under a key as old as the backup. Until the last
 * stage a payout is still held for one search, and a run's also afterwards, since it has not been compared with the gateway's.
 *
 * <p>The gateway may have forgotten so old a key, and a search can miss a pending operation. So a call with such a key that could pay twice is
 * held until the {@link PayoutGate} opens. By then all that the lost cluster made is in the feed or on the operator's list.
 */
final class HeldCalls {
    private static final long SEARCH_AGAIN_MS = 5000;

    private final Reactor reactor;
    private final Leader leader;
    private final CallDispatcher dispatcher;
    private final Searches searches;
    private final LostTransfers lostTransfers;
    private final Predicate<OperationRef> isOutdated;
    private final Map<OperationRef, GatewayCall> held = new LinkedHashMap<>();

    /** Those that an earlier leader of this cluster may have sent too. */
    private final Set<OperationRef> inherited = new HashSet<>();

    /** Those that the lost cluster never made, and no longer can. */
    private final Set<OperationRef> provedUnsent = new HashSet<>();

    /** Those whose end is proposed. They are never sent. */
    private final Set<OperationRef> ending = new HashSet<>();

    /** Those that are handed over only once what the gateway shows has been dealt with. */
    private final Set<OperationRef> examining = new HashSet<>();

    private Release released = Release.NONE;

    /** Which of the calls that the gateway doesn't show may go. */
    private enum Release {
        NONE,
        YOUNG_KEYS,
        ALL
    }

    HeldCalls(
            Reactor reactor,
            Leader leader,
            CallDispatcher dispatcher,
            Searches searches,
            LostTransfers lostTransfers,
            Predicate<OperationRef> isOutdated) {
        this.reactor = reactor;
        this.leader = leader;
        this.dispatcher = dispatcher;
        this.searches = searches;
        this.lostTransfers = lostTransfers;
        this.isOutdated = isOutdated;
    }

    void add(GatewayCall call, boolean isInherited) {
        OperationRef ref = call.ref();
        if (isInherited) {
            inherited.add(ref);
        } else if (isTransfer(ref)) {
            dispatcher.briefings().holdUnsent(ref);
        }
        if (ref.kind() == Kind.PAYOUT && lostTransfers.mayBeForgotten(ref) && hasResumed()) {
            examining.add(ref);
        }
        if (mayGo(call) && !examining.contains(ref)) {
            handOver(call);
        } else {
            held.put(ref, call);
            search(call);
        }
    }

    /**
     * A refund or payout is searched for again and again until the resume. The operator is shown those that the gateway
     * lacks, and decides from that list whether to resume.
     */
    private void search(GatewayCall call) {
        OperationRef ref = call.ref();
        searches.find(ref, () -> isHeldAtSameGateway(call) && !ending.contains(ref), result -> {
            if (isTransfer(ref) && !result.operations().isEmpty()) {
                examining.add(ref);
                if (lostTransfers.moveIfElsewhere(call, result.operations().getFirst())) {
                    leader.later(SEARCH_AGAIN_MS, () -> search(call));
                    return;
                }
                lostTransfers.examine(
                        call, result.operations(), () -> call.equals(held.get(ref)), () -> handOver(call));
                return;
            }
            if (result.operations().isEmpty()
                    && !inherited.contains(ref)
                    && RecoveryStage.of(reactor.view().placement()) == RecoveryStage.LIVE) {
                settled(ref);
                dispatcher.startHeld(call);
                return;
            }
            if (!result.operations().isEmpty() || mayGo(call)) {
                handOver(call);
                return;
            }
            if (result.isFinal() && !hasResumed()) {
                provedUnsent.add(ref);
                withdrawIfOutdated(ref);
            }
            if (!result.isFinal() || isTransfer(ref)) {
                leader.later(SEARCH_AGAIN_MS, () -> search(call));
            }
        });
    }

    private boolean isHeldAtSameGateway(GatewayCall call) {
        GatewayCall now = held.get(call.ref());
        return now != null && now.gateway().equals(call.gateway());
    }

    /** A late fact has lowered the call's amount. */
    void withdrawIfOutdated(OperationRef ref) {
        if (provedUnsent.contains(ref) && !examining.contains(ref) && isOutdated.test(ref)) {
            end(ref, Outcome.Result.KEY_DEAD);
        }
    }

    private void end(OperationRef ref, Outcome.Result result) {
        if (ending.add(ref)) {
            leader.propose(Command.settle(new Outcome(ref, result, "")));
        }
    }

    private void handOver(GatewayCall call) {
        OperationRef ref = call.ref();
        boolean isAccountedFor = release() == Release.ALL && PayoutGate.LISTED_KINDS.contains(ref.kind());
        if (inherited.contains(ref)) {
            // No leader of this cluster sent it before the resume.
            long sinceMs = Math.max(call.sinceMs(), Era.beganAtMs(reactor.view().placement()));
            dispatcher.inherit(isAccountedFor ? call.since(sinceMs) : asOldAsBackup(call));
        } else if (isAccountedFor) {
            dispatcher.inheritAccountedFor(call);
        } else {
            dispatcher.inheritFromLostCluster(asOldAsBackup(call));
        }
        settled(ref);
    }

    private GatewayCall asOldAsBackup(GatewayCall call) {
        return call.since(RecoveryStage.BACKUP_AT_MS
                .findIn(reactor.view().placement())
                .filter(backupAtMs -> backupAtMs < call.sinceMs())
                .orElse(call.sinceMs()));
    }

    private Release release() {
        if (!hasResumed()) {
            return Release.NONE;
        }
        return PayoutGate.isClosed(reactor.view().placement()) ? Release.YOUNG_KEYS : Release.ALL;
    }

    private boolean mayGo(GatewayCall call) {
        return switch (release()) {
            case NONE -> false;
            case YOUNG_KEYS -> !dispatcher.hasLapsedKey(asOldAsBackup(call));
            case ALL -> true;
        };
    }

    /** The refunds and payouts that the gateway hasn't shown, in the order of their keys. */
    Stream<GatewayCall> unsent() {
        return held.values().stream()
                .filter(call -> isTransfer(call.ref()) && !examining.contains(call.ref()))
                .sorted(Comparator.comparing(call -> keyOf(call.ref())));
    }

    /** How many refunds and payouts the resume must still wait for. */
    int examiningCount() {
        return hasResumed() ? 0 : examining.size();
    }

    /** Fails a refund or payout, if it is proved that it was never made. */
    void failIfProved(OperationRef ref) {
        if (provedUnsent.contains(ref)) {
            end(ref, Outcome.Result.DECLINED);
        }
    }

    static String keyOf(OperationRef transfer) {
        return Saga.key(transfer.owner(), transfer.part());
    }

    static boolean isTransfer(OperationRef ref) {
        return ref.kind() == Kind.REFUND || ref.kind() == Kind.PAYOUT;
    }

    void settled(OperationRef ref) {
        held.remove(ref);
        inherited.remove(ref);
        provedUnsent.remove(ref);
        ending.remove(ref);
        examining.remove(ref);
    }

    void tick() {
        if (released != release()) {
            released = release();
            dispatcher.slices().forEach(List.copyOf(held.keySet()).iterator(), this::handOverIfFree);
        }
    }

    private void handOverIfFree(OperationRef ref) {
        GatewayCall call = held.get(ref);
        if (call != null && !ending.contains(ref) && !examining.contains(ref) && mayGo(call)) {
            handOver(call);
        }
    }

    private boolean hasResumed() {
        return RecoveryStage.of(reactor.view().placement()).hasResumed();
    }
}
