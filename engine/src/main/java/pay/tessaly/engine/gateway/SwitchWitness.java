package pay.tessaly.engine.gateway;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Predicate;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * Tells the gate once a settlement feed shows a capture that a store which is down can't explain. A promotion from that store would
 * find the row, and begin a recovery. So from then on the cluster may confirm what the store lacks.
 */
final class SwitchWitness {
    private static final long LOOK_EVERY_MS = 300;
    private static final int MAX_WATCHED = 100_000;

    /** @param leg empty if the store lacks the whole order, or its one capture */
    private record Lacked(String checkout, String leg) {}

    private final Leader leader;
    private final ShardFeed feed;
    private final Predicate<String> isManual;
    private final SequencedSet<Lacked> watched = new LinkedHashSet<>();
    private final BitSet gateways = new BitSet();
    private long watchedSinceMs;

    /** @param isManual of a checkout. Any other's stored order may be enough to explain its captures */
    SwitchWitness(Leader leader, ShardFeed feed, Predicate<String> isManual) {
        this.leader = leader;
        this.feed = feed;
        this.isManual = isManual;
    }

    /** For a call that this leader has opened. */
    void opened(GatewayCall call, int place) {
        OperationRef ref = call.ref();
        if (call.sinceMs() <= leader.gate().unseenSinceMs() || ref.attempt() > 1) {
            return;
        }
        if (ref.kind() == OperationRef.Kind.AUTHORIZATION) {
            watch(new Lacked(ref.owner(), ""), place);
        } else if (ref.kind() == OperationRef.Kind.CAPTURE && isManual.test(ref.owner())) {
            watch(new Lacked(ref.owner(), ref.part()), place);
        }
    }

    private void watch(Lacked payment, int place) {
        long sinceMs = leader.gate().unseenSinceMs();
        if (sinceMs != watchedSinceMs) {
            watchedSinceMs = sinceMs;
            watched.clear();
            leader.later(LOOK_EVERY_MS, () -> look(sinceMs));
        }
        gateways.set(place);
        if (watched.add(payment) && watched.size() > MAX_WATCHED) {
            watched.removeFirst();
        }
    }

    private void look(long sinceMs) {
        if (leader.gate().unseenSinceMs() != sinceMs) {
            watched.removeIf(_ -> sinceMs == watchedSinceMs);
            return;
        }
        gateways.stream()
                .forEach(place -> feed.lastRows(place, rows -> {
                    if (leader.gate().unseenSinceMs() == sinceMs
                            && rows.stream().anyMatch(this::isLacked)) {
                        leader.ifLeading(leader.gate()::noteSeen);
                    }
                }));
        leader.later(LOOK_EVERY_MS, () -> look(sinceMs));
    }

    private boolean isLacked(Settlements.Row row) {
        OperationRef ref =
                row.type() == Movement.Type.CAPTURE ? feed.references().parse(row.reference()) : null;
        return ref != null
                && (watched.contains(new Lacked(ref.owner(), ""))
                        || watched.contains(new Lacked(ref.owner(), ref.part())));
    }
}
