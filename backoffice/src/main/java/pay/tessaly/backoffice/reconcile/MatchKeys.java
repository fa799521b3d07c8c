package pay.tessaly.backoffice.reconcile;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.GatewayLabel;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

/**
 * What a row and a record are matched by. Gateways share nothing, so two may have operations that agree in their ids and
 * all else. From V0_4 the gateway's number is therefore added to the fingerprint.
 *
 * @param founded how many gateways an owner's hash chooses among
 */
record MatchKeys(References references, int founded, Books books) {

    private static final int MAX_GATEWAYS = 10_000;

    /** Whether this is a key that the movement can have had, at any level and with any list of gateways. */
    static boolean isOf(Movement movement, long key) {
        return Long.compareUnsigned(key - movement.fingerprint(), MAX_GATEWAYS) < 0;
    }

    /** Whether this gateway's rows need more than their fingerprints. */
    boolean tellApart(int gateway) {
        return (founded > 1 || gateway > 0) && books.level().atLeast(FeatureLevel.V0_4);
    }

    /** The row as it waits, with all that shows its gateway. One whose reference needn't tell has that as its parent, which its break keeps. */
    Settlements.Row placed(Settlements.Row unplaced, int gateway) {
        Settlements.Row row = withGateway(unplaced, gateway);
        Movement read = row.movement();
        if (read.type().isUnknown() || (read.type().isFailure() && references.parse(row.reference()) == null)) {
            return row.with(placed(read, gateway), row.gateway());
        }
        return gateway > 0 && read.type().isStandalone()
                ? new Settlements.Row(row.seq(), read, GatewayLabel.of(gateway))
                : row;
    }

    /** From V0_5 a payment may be at any gateway, so only the feed that its row came from tells. A lost payout takes its row's. */
    Settlements.Row withGateway(Settlements.Row row, int gateway) {
        OperationRef ref = tellApart(gateway) && books.level().atLeast(FeatureLevel.V0_5)
                ? references.parse(row.reference())
                : null;
        boolean isUsual = ref == null
                ? (gateway == 0 && !(founded > 1 && books.level().atLeast(FeatureLevel.V0_6)))
                        || !books.level().atLeast(FeatureLevel.V0_5)
                : ref.kind() != OperationRef.Kind.PAYOUT
                        && GatewayNumber.BY_HASH.place(ref.owner(), founded) == gateway;
        return isUsual ? row : row.with(row.movement(), GatewayNumber.of(gateway + 1));
    }

    static Movement placed(Movement row, int gateway) {
        return new Movement(row.id(), row.type(), row.currency(), row.amount(), GatewayLabel.of(gateway), row.detail());
    }

    /** @param row one that is {@link #placed} */
    int gatewayOf(Settlements.Row row) {
        if (!books.level().atLeast(FeatureLevel.V0_4)) {
            return 0;
        }
        if (row.movement().type().isStandalone()) {
            return GatewayLabel.placeIn(row.reference()).orElse(0);
        }
        OperationRef ref = founded > 1 || row.gateway().isRecorded() ? references.parse(row.reference()) : null;
        if (ref == null) {
            return row.gateway().isRecorded() ? row.gateway().place("", founded) : 0;
        }
        return row.gateway().place(ref.owner(), founded);
    }

    /** What {@link Booked#subject} is for the row's record. */
    String subjectOf(Settlements.Row row) {
        OperationRef ref = row.movement().type().isStandalone() ? null : references.parse(row.reference());
        return ref == null || ref.kind() == OperationRef.Kind.PAYOUT
                ? row.movement().id()
                : ref.owner();
    }

    long of(Settlements.Row row) {
        return row.movement().fingerprint() + gatewayOf(row);
    }

    /** @param recordKey that of the history's record which lists it */
    long of(Booked booked, String recordKey) {
        return of(booked, recordKey, nameGateways());
    }

    /** Whether records' keys have their gateways' numbers added. */
    boolean nameGateways() {
        return books.level().atLeast(FeatureLevel.V0_4);
    }

    /** It reads no state, so any thread may call it. */
    long of(Booked booked, String recordKey, boolean namesGateway) {
        long fingerprint = booked.fingerprint();
        if (!namesGateway) {
            return fingerprint;
        }
        return fingerprint + (booked.owner().isEmpty() ? LateFact.gatewayIn(recordKey) : booked.place(founded));
    }
}
