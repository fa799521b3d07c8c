package pay.tessaly.money.saga;

import java.util.List;
import pay.tessaly.base.Encoder;

/** Whether a command or query was carried out. Every value but {@code OK} means that nothing changed. */
public enum Verdict implements Reply {
    OK,
    NOT_FOUND,
    ID_REUSED,
    ALREADY_COMPLETED,
    ALREADY_COMPENSATED,
    SELLER_NOT_IN_CHECKOUT,
    BAD_CURSOR,
    TOO_MANY_OPEN,
    /** The id of a break follows it. */
    ALREADY_PAID,
    /** Only for {@link Transfer#unlessItFails}. */
    WOULD_FAIL,
    NOT_COMPLETED,
    CAPTURED_PER_LEG,
    CAPTURED_WHOLE,
    LEG_ALREADY_CAPTURED,
    LEG_ALREADY_CANCELED,
    EXCEEDS_LEG,
    /** After a restore: the gateway has no trace of the request. */
    NEVER_MADE,
    /** The same, from a gateway whose search proves nothing. */
    NOT_SHOWN,
    EXCEEDS_HELD,
    /** What the command says of other shards may be out of date, and the decision would rest on it. */
    READ_AGAIN,
    EXCEEDS_FEE,
    EXCEEDS_TAX,
    EXCEEDS_CHARGEBACK,
    ALREADY_ALLOCATED,
    /** The gateways have a payout's amount together, but none has it alone. */
    SPREAD_OVER_GATEWAYS,
    /** A refund or payout would go to a gateway that takes none. */
    GATEWAY_RETIRED,
    /** After a restore: the records don't say what a full refund took. */
    PARTS_UNKNOWN,
    /** After a restore: a cancel of the hold may have been lost. */
    HOLD_IN_DOUBT,
    /** A leg has a capture with the same terms, from another request, and neither has an id. */
    REPEAT_OR_SECOND_PARCEL,
    /** After a restore: an allocation may have come before or after a win of its dispute. */
    ORDER_UNKNOWN,
    /** A full refund would give back more than its client allows. */
    MORE_REMAINS,
    /** Any other refusal would tell of an undoing that is still hidden. */
    AWAITS_GATEWAY,
    /** The question is in an earlier level's form, which can't be answered any more. */
    JUST_UPGRADED,
    /** The checkout doesn't wait for a payment attempt with this number. */
    ATTEMPT_NOT_DUE,
    /** A seller's destination has another version than the change names. */
    DESTINATION_CHANGED,
    PAYOUT_OPEN,
    /** A chargeback that legs share is allocated or won in part, or its checkout isn't sold. */
    SHARES_FIXED,
    SHARES_DONT_FIT,
    /** A request with other terms awaits approval under this id. */
    OTHER_AWAITS_APPROVAL,
    TOO_MANY_APPROVALS,
    /** Whoever asked can't approve. */
    OWN_REQUEST,
    /** An approval has gone the other way. */
    ALREADY_DECIDED,
    /** A seller's settings aren't at the version that a change names. */
    SETTINGS_CHANGED,
    TOO_MANY_RESERVES,
    EXCEEDS_DEBT,
    /** The command's permit has made its one change, or was closed. */
    PERMIT_SPENT,
    /** A chargeback's shares aren't at the version that a change names. */
    SHARES_CHANGED,
    /** The request would need an approval, and can't wait for one. */
    BEYOND_ALLOWANCE,
    /** The gateway wouldn't take a capture of the legs that have shipped, with this one. */
    NOT_CHARGEABLE;

    public static final List<Verdict> ALL = List.of(values());

    public static Verdict ofUntraced(boolean searchIsProof) {
        return searchIsProof ? NEVER_MADE : NOT_SHOWN;
    }

    @Override
    public void writeReply(Encoder out) {
        out.choice(this);
    }
}
