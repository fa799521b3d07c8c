package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Origin;

/**
 * How the two records of one operation differ. A side that lacks the operation is null, and what isn't known is empty.
 *
 * @param reference the one in the gateway's row
 * @param gateway whose clearing account it concerns: that of the row, or else that of the payment
 */
public record Difference(
        Cause cause,
        @Nullable Movement atGateway,
        @Nullable Movement inLedger,
        String reference,
        String checkout,
        String seller,
        GatewayNumber gateway)
        implements Encodable {
    public enum Cause {
        MISSING_IN_LEDGER,
        MISSING_AT_GATEWAY,
        DUPLICATE,
        WRONG_AMOUNT,
        WRONG_CURRENCY,
        /** The part of a chargeback or a failed capture that, with refunds, gave back more than was captured. */
        OVER_REFUNDED,
        /** Money that came back after its checkout was undone, and that the shopper is still owed. */
        UNDER_REFUNDED,
        WRONG_TYPE,
        UNKNOWN_ROW,

        /** The row of an operation that the gateway has declined, in a feed that would have its failure's row too. Since V0_6. */
        DECLINED_BUT_SETTLED,

        /** Both sides agree on a chargeback, but a lost cluster may have divided it otherwise among the legs. Since V0_7. */
        SHARES_IN_DOUBT;

        static final List<Cause> ALL = List.of(values());

        public static Cause between(Movement atGateway, Movement inLedger) {
            return atGateway.currency().equals(inLedger.currency()) ? WRONG_AMOUNT : WRONG_CURRENCY;
        }
    }

    /** Whether it is a row that the books lack, as are those that a restore lost. */
    public boolean isLostRow() {
        return atGateway != null && (cause == Cause.MISSING_IN_LEDGER || cause == Cause.DUPLICATE);
    }

    /** A leg's or a payout's excess may be named after a failure too, but has no row, and so no reference. */
    public boolean isOfFailuresRow() {
        return atGateway != null && atGateway.type().isFailure() && (!reference.isEmpty() || owner().isEmpty());
    }

    /** Whether it is a leg's excess. */
    public boolean isOfLeg() {
        return cause == Cause.OVER_REFUNDED || cause == Cause.UNDER_REFUNDED;
    }

    public Movement either() {
        return requireNonNull(atGateway == null ? inLedger : atGateway);
    }

    /** See {@link Booked#owner}. */
    public String owner() {
        return checkout.isEmpty() ? seller : checkout;
    }

    /** See {@link OperationRef#part}. Only for a row with an owner, whose reference is this cluster's and ends with that and the attempt. */
    String partInReference() {
        String[] parts = reference.split(":", -1);
        return parts.length < 2 ? "" : parts[parts.length - 2];
    }

    /**
     * Its gateway's place in the list. With several, it is unknown for one that names neither that nor an owner.
     *
     * @param founded how many gateways an owner's hash chooses among
     */
    public OptionalInt place(int founded) {
        OptionalInt named = GatewayLabel.placeIn(either().parent());
        return named.isPresent() || (founded > 1 && owner().isEmpty() && !gateway.isRecorded())
                ? named
                : OptionalInt.of(gateway.place(owner(), founded));
    }

    /** For each currency, what the gateway's record has more than the ledger's. There are no zeros. */
    public Map<String, Long> amounts() {
        Map<String, Long> amounts = new TreeMap<>();
        if (atGateway != null) {
            amounts.put(atGateway.currency(), atGateway.net());
        }
        if (inLedger != null) {
            amounts.merge(inLedger.currency(), -inLedger.net(), Long::sum);
        }
        amounts.values().removeIf(amount -> amount == 0);
        return amounts;
    }

    /** This one with the side that it lacks, or null unless the later one is exactly that side. */
    @Nullable
    Difference completedBy(Difference later) {
        if ((atGateway == null) == (later.atGateway == null) || (inLedger == null) == (later.inLedger == null)) {
            return null;
        }
        Movement row = requireNonNull(atGateway == null ? later.atGateway : atGateway);
        Movement own = requireNonNull(inLedger == null ? later.inLedger : inLedger);
        Cause now = row.fingerprint() == own.fingerprint() ? cause : Cause.between(row, own);
        return new Difference(
                now,
                row,
                own,
                atGateway == null ? later.reference : reference,
                checkout,
                seller,
                atGateway == null ? later.gateway : gateway);
    }

    /** Whether both sides have the operation, as different things. */
    boolean isRetyped() {
        return atGateway != null && inLedger != null && atGateway.type() != inLedger.type();
    }

    /** The record that would complete a row that has none. */
    Difference recordOnly() {
        return new Difference(Cause.MISSING_AT_GATEWAY, null, either(), "", checkout, seller, gateway);
    }

    Difference withRow(Movement row) {
        return new Difference(cause, row, inLedger, reference, checkout, seller, gateway);
    }

    public Difference because(Cause other) {
        return new Difference(other, atGateway, inLedger, reference, checkout, seller, gateway);
    }

    @Override
    public void write(Encoder out) {
        writeSide(atGateway, Origin.UNKNOWN.at(gateway).writeIfKnown(out).choice(cause));
        writeSide(inLedger, out);
        out.text(reference).text(checkout).text(seller);
    }

    private static void writeSide(@Nullable Movement side, Encoder out) {
        out.flag(side != null);
        if (side != null) {
            side.write(out);
        }
    }

    public static Difference read(Decoder in) {
        GatewayNumber gateway = Origin.readIfKnown(in).gateway();
        return new Difference(
                in.choice(Cause.ALL),
                in.flag() ? Movement.read(in) : null,
                in.flag() ? Movement.read(in) : null,
                in.text(),
                in.text(),
                in.text(),
                gateway);
    }
}
