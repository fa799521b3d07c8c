package pay.tessaly.cli.adapter;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Movement;
import tools.jackson.databind.JsonNode;

/**
 * Whether the gateway declines a refund of money that a chargeback has taken. Only it can, since a refund may be on its way when the
 * chargeback comes. No call makes a dispute, so this looks for one in the feed.
 */
final class DisputeCheck {
    private final ProtocolChecks protocol;

    /** By capture, oldest first. */
    private final SequencedMap<String, Long> disputed = new LinkedHashMap<>();

    private final Map<String, Long> refunded = new HashMap<>();

    /** By capture, that of its last chargeback's row. */
    private final Map<String, String> references = new HashMap<>();

    DisputeCheck(ProtocolChecks protocol) {
        this.protocol = protocol;
    }

    Finding run() {
        protocol.readFeed(0, this::note);
        for (Map.Entry<String, Long> dispute : disputed.reversed().entrySet()) {
            if (dispute.getValue() <= 0) {
                continue;
            }
            JsonNode capture = protocol.adapter().read(dispute.getKey());
            Breach.unless(
                    capture.path("reference").asString("").equals(references.get(dispute.getKey())),
                    () -> "the row of a chargeback of " + dispute.getKey() + " lacks that capture's reference");
            long unrefunded = capture.path("amount").asLong(0) - refunded.getOrDefault(dispute.getKey(), 0L);
            if (unrefunded > 0 && Adapter.statusOf(capture).equals("succeeded")) {
                return tryRefund(capture, unrefunded);
            }
        }
        return Finding.untested(
                "the feed has no open dispute; have the provider charge back a capture that isn't refunded, and run this again");
    }

    /** But for the chargeback, this amount would fit. */
    private Finding tryRefund(JsonNode capture, long amount) {
        Adapter adapter = protocol.adapter();
        Order order = Order.refund(capture, amount);
        JsonNode made = adapter.make(order);
        String status = Adapter.eventually(
                "the outcome of a refund of disputed money",
                () -> Optional.of(Adapter.statusOf(adapter.read(order, made))).filter(now -> !now.equals("pending")));
        Breach.unless(
                status.equals("declined"),
                () -> capture.path("id").asString() + " was refunded after its chargeback, so a refund "
                        + "that crosses a chargeback would pay the shopper twice");
        return Finding.passed("a refund of money that a chargeback has taken is declined");
    }

    private void note(Settlements.Row row) {
        Movement movement = row.movement();
        switch (movement.type()) {
            case CHARGEBACK -> {
                disputed.merge(movement.parent(), movement.amount(), Long::sum);
                references.put(movement.parent(), row.reference());
            }
            case CHARGEBACK_REVERSAL -> disputed.merge(movement.parent(), -movement.amount(), Long::sum);
            case REFUND -> refunded.merge(movement.parent(), movement.amount(), Long::sum);
            case REFUND_FAILURE -> refunded.merge(movement.parent(), -movement.amount(), Long::sum);
            default -> {}
        }
    }
}
