package pay.tessaly.engine.gateway;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.OperationRef;

/**
 * The rows of the settlement feed that may show what one call has made, and what reads of their ids have shown. While there is one,
 * nothing proves that the call made nothing. An operator's word does, once the gateway has long disowned each.
 */
final class OwnRows {
    /** A row's id may be garbled, and then only the search can show its operation. This is twice the longest lag of any profile. */
    private static final long DISOWNED_FOR_MS = 600_000;

    /** A row of a type of the gateway's own is of no operation once its id is disowned. A brief fault mustn't pass for that. */
    private static final long FOREIGN_FOR_MS = 20_000;

    /** The first and the last read that didn't show the call's operation. */
    private record Denials(long firstMs, long lastMs) {}

    private static final Denials UNREAD = new Denials(ShardFeed.NEVER, ShardFeed.NEVER);

    private final CallDispatcher dispatcher;
    private final OperationRef ref;
    private final Map<String, Denials> denials = new HashMap<>(0);
    private String reading = "";

    OwnRows(CallDispatcher dispatcher, OperationRef ref) {
        this.dispatcher = dispatcher;
        this.ref = ref;
    }

    /** Whether the feed has an operation under the reference. */
    boolean haveSettled() {
        return all().anyMatch(row -> !row.type().isUnknown());
    }

    /** Whether a row that isn't understood has the reference, and no amount that tells it from the call's own row. */
    boolean haveUnknown() {
        return all().anyMatch(row -> row.type().isUnknown());
    }

    /** Whether an operator's word may stand against them. */
    boolean areDisowned() {
        return all().allMatch(row -> deniedForMs(row) >= DISOWNED_FOR_MS);
    }

    /** The id that should be read next, or null. */
    @Nullable
    String toRead(long nowMs) {
        reading = all().min(Comparator.comparingLong(row -> denialsOf(row).lastMs))
                .map(Movement::id)
                .orElse("");
        if (reading.isEmpty()) {
            deny(nowMs);
            return null;
        }
        return reading;
    }

    /**
     * Takes an answer to that read which doesn't show the call's operation. Returns the id that should be read at once, or null.
     * A gateway may note each try in a row of its own type, so those are read together. Each is due only twice.
     */
    @Nullable
    String onRead(GatewayResult answer, long nowMs) {
        if (answer != GatewayResult.Nothing.REJECTED && answer != GatewayResult.Nothing.MISMATCH) {
            return null;
        }
        deny(nowMs);
        Movement due = rows().filter(Settlements.Row::isOfForeignType)
                .map(Settlements.Row::movement)
                .filter(row -> !denials.containsKey(row.id()) || nowMs - denialsOf(row).firstMs >= FOREIGN_FOR_MS)
                .findFirst()
                .orElse(null);
        if (due == null) {
            return null;
        }
        reading = due.id();
        return reading;
    }

    private void deny(long nowMs) {
        if (all().anyMatch(row -> row.id().equals(reading))) {
            denials.merge(reading, new Denials(nowMs, nowMs), (before, _) -> new Denials(before.firstMs, nowMs));
        }
    }

    private Denials denialsOf(Movement row) {
        return denials.getOrDefault(row.id(), UNREAD);
    }

    private long deniedForMs(Movement row) {
        return denialsOf(row).lastMs - denialsOf(row).firstMs;
    }

    private Stream<Movement> all() {
        return rows().map(Settlements.Row::movement);
    }

    /** A late fact's row has its parent's reference, and another id. */
    private Stream<Settlements.Row> rows() {
        if (!CallSafety.movesMoney(ref.kind())) {
            return Stream.empty();
        }
        String reference = dispatcher.feed().references().reference(ref);
        return dispatcher.feed().rowsOf(ref.owner()).stream()
                .filter(row -> row.reference().equals(reference))
                .filter(row -> row.movement().type().isUnknown()
                        ? mayBeOwn(row)
                        : !row.movement().type().isLateFact());
    }

    private boolean mayBeOwn(Settlements.Row row) {
        Movement unknown = row.movement();
        if (deniedForMs(unknown) >= FOREIGN_FOR_MS && row.isOfForeignType()) {
            return false;
        }
        InFlightCall open = dispatcher.find(ref);
        return open == null
                || unknown.currency().isEmpty()
                || Math.abs(unknown.amount()) == open.call().amount();
    }
}
