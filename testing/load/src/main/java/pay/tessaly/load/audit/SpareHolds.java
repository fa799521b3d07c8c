package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Promise;

/**
 * What checkouts left at the gateways that they failed over from. That may be one hold at each, which is voided in time. The
 * gateways are read from the last choice to the first, since an order never moves back in its list.
 */
final class SpareHolds {
    private final History history;
    private final BitSet movedOn = new BitSet();
    private final BitSet held = new BitSet();
    private final Map<Integer, Long> voidedUs = new HashMap<>();

    SpareHolds(History history) {
        this.history = history;
    }

    /** @param later what the gateways after this one did */
    void beginGateway(GatewayTrail later) {
        for (int checkout = 0; checkout < history.plan().checkouts(); checkout++) {
            if (later.firstUs(checkout) != NEVER) {
                movedOn.set(checkout);
            }
        }
    }

    /** Whether it reached a gateway after the one that was read last. */
    boolean hasMovedOn(int checkout) {
        return movedOn.get(checkout);
    }

    void add(int checkout, GatewayOperation operation) {
        boolean isHold = operation.type() == OperationType.AUTHORIZATION;
        if (operation.outcome() != Outcome.SUCCEEDED && operation.outcome() != Outcome.PENDING) {
            return;
        }
        if (isHold && !held.get(checkout)) {
            held.set(checkout);
        } else if (operation.type() != OperationType.VOID) {
            history.checkouts()
                    .broken(Promise.ONCE, checkout, "failed over, yet the earlier gateway made " + operation);
        } else if (operation.outcome() == Outcome.SUCCEEDED) {
            voidedUs.merge(checkout, operation.decidedUs(), Math::min);
        }
    }

    void endGateway() {
        held.stream().forEach(checkout -> {
            long dueUs = history.plan().workload().pass().dueUs(history.plan().scheduledUs(checkout));
            if (voidedUs.getOrDefault(checkout, NEVER) > dueUs) {
                history.checkouts()
                        .broken(Promise.IN_TIME, checkout, "failed over, and its spare hold wasn't voided in time");
            }
        });
        held.clear();
        voidedUs.clear();
    }
}
