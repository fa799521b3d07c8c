package pay.tessaly.money.payout;

import java.math.BigInteger;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.GatewayChoice;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.FinishTime;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OneStepSaga;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;

/**
 * Pays a seller from their payable balance.
 *
 * <pre>
 * (asked) ─ covered: reserve ─► PENDING ─ succeeded ─► PAID ─ sent back by the bank ─► RETURNED
 *    │                             └───── declined: give back ─► DECLINED
 *    ├─ on hold ─► HELD
 *    ├─ blocked by a debt ─► IN_DEBT
 *    └─ not covered ─► INSUFFICIENT_FUNDS
 * </pre>
 */
public final class Payout extends OneStepSaga {
    /** In the binary form it comes before the phase, and is no phase's number. */
    private static final int RETURNS_FOLLOW = 100;

    /** Likewise. Only a pending payout has it. */
    private static final int WITH_BANK = 102;

    /** Likewise. Since V0_6. */
    private static final int RECOVERED = 103;

    /** Likewise. Since V0_7. */
    private static final int DESTINATION_FOLLOWS = 104;

    public enum Phase {
        PENDING,
        PAID,
        DECLINED,
        INSUFFICIENT_FUNDS,
        HELD,
        RETURNED,
        /** Since V0_7. */
        IN_DEBT;

        static final List<Phase> ALL = List.of(values());
    }

    private final String seller;
    private final String id;
    private final String currency;
    private final long amount;
    private final Requester requester;
    private Phase phase = Phase.PENDING;
    private boolean wasWithBank;
    private boolean isRecovered;
    private String destination = "";

    /** Both are 0 for a payout that release 0.2 marked as returned, which kept no amount. */
    private int returns;

    private long returnedAmount;
    private long returnedAtMs = FinishTime.UNKNOWN;

    public Payout(String seller, String id, String currency, long amount, Origin origin, long createdAtMs) {
        super(createdAtMs);
        this.seller = seller;
        this.id = id;
        this.currency = currency;
        this.amount = amount;
        gateway = origin.gateway();
        requester = origin.requester();
    }

    /**
     * The check and the reservation are one step on the shard that has the balance, so no two payouts share funds.
     *
     * @param keep what it must leave in the balance
     * @param elsewhere {@link Holdings#NONE} if there is no gateway to choose
     * @return false, with nothing changed, if only several gateways together have the amount, or the shard's allowance lacks it
     */
    public boolean start(Journal journal, boolean onHold, long keep, Holdings elsewhere, Effects effects) {
        if (onHold) {
            phase = Phase.HELD;
            return true;
        }
        if (journal.sellerTotals(seller, currency).balance(Account.PAYABLE).compareTo(BigInteger.valueOf(amount + keep))
                < 0) {
            phase = Phase.INSUFFICIENT_FUNDS;
            return true;
        }
        if (elsewhere.gateways() > 0) {
            GatewayChoice choice = journal.gatewaysFor(seller, currency, amount, elsewhere);
            List<Draw> draws = choice.fewestDraws();
            if (draws.size() > 1 || !choice.shortfall(draws).isEmpty()) {
                return false;
            }
            changeGateway(draws.getFirst().gateway());
        }
        reserve(journal);
        forEachOpenCall(effects::opened);
        return true;
    }

    /** In place of {@link #start}. */
    public void failInDebt() {
        phase = Phase.IN_DEBT;
    }

    public void reserve(Journal journal) {
        journal.post(
                entry(EntryKind.PAYOUT_RESERVED, "").from(new Origin(GatewayNumber.BY_HASH, requester)), createdAtMs);
        journal.gatewayFunds().send(gateway, seller, currency, amount);
        step.open(createdAtMs);
    }

    /** Only while it is pending, after a restore: the lost cluster had asked that gateway for it. */
    public void moveTo(GatewayNumber other, Journal journal) {
        journal.gatewayFunds().send(gateway, seller, currency, -amount);
        changeGateway(other);
        journal.gatewayFunds().send(gateway, seller, currency, amount);
    }

    public boolean settle(Outcome outcome, Journal journal, long nowMs, Effects effects) {
        if (!step.settle(outcome, nowMs)) {
            return false;
        }
        if (!step.isOpen()) {
            journal.gatewayFunds().send(gateway, seller, currency, -amount);
        }
        if (step.hasSucceeded()) {
            phase = Phase.PAID;
            journal.post(entry(EntryKind.PAYOUT_PAID, step.operation()).at(gateway), nowMs);
        } else if (step.isDeclined()) {
            phase = Phase.DECLINED;
            journal.post(entry(EntryKind.PAYOUT_FAILED, ""), nowMs);
        }
        forEachOpenCall(effects::opened);
        return true;
    }

    /** It keeps the seller's account as it was at its start, since every copy of its call must be the same. Empty for none. */
    public void sendTo(String account) {
        destination = account;
    }

    public void markWithBank() {
        wasWithBank = true;
    }

    /** Whether the gateway is known to have it, and has yet to decide it. */
    public boolean isWithBank() {
        return wasWithBank && phase == Phase.PENDING;
    }

    public void markRecovered() {
        isRecovered = true;
    }

    /** Whether a restore booked it from the gateway's record. */
    public boolean isRecovered() {
        return isRecovered;
    }

    public void markFinished(long nowMs) {
        finishedAtMs = Math.max(createdAtMs, nowMs);
    }

    public void markReturned() {
        Invariant.check(phase == Phase.PAID, "only a paid payout comes back");
        phase = Phase.RETURNED;
    }

    public boolean lacksReturnedAmount() {
        return phase == Phase.RETURNED && returns == 0;
    }

    public void setFirstReturn(long part) {
        returns = 1;
        returnedAmount = part;
    }

    public void addReturn(long part, long nowMs) {
        Invariant.check(part <= returnable(), "no more comes back than was paid");
        phase = Phase.RETURNED;
        returns++;
        returnedAmount += part;
        returnedAtMs = nowMs;
    }

    /** How much the bank can still send back. */
    public long returnable() {
        return phase == Phase.PAID || returns > 0 ? amount - returnedAmount : 0;
    }

    /** It is 0 if unknown. */
    public long returnedAmount() {
        return returnedAmount;
    }

    /** When it ended, or last came back. */
    public long changedAtMs() {
        return phase == Phase.RETURNED ? returnedAtMs : finishedAtMs();
    }

    private Entry entry(EntryKind kind, String operation) {
        return new Entry(kind, seller, currency, Split.whole(amount), "", id, operation);
    }

    @Override
    public void forEachOpenCall(Consumer<GatewayCall> action) {
        if (step.isOpen()) {
            GatewayCall call = step.call(OperationRef.Kind.PAYOUT, seller, id, gateway, amount, currency, "");
            action.accept(destination.isEmpty() ? call : call.with(new GatewayCall.Paying(destination)));
        }
    }

    @Override
    public String key() {
        return Saga.key(seller, id);
    }

    @Override
    public int version() {
        return phase == Phase.RETURNED ? 2 + Math.max(1, returns) : super.version();
    }

    @Override
    public boolean isFinal() {
        return phase != Phase.PENDING;
    }

    public Phase phase() {
        return phase;
    }

    /** Unknown for a run's. */
    @Override
    public Act act() {
        return new Act(
                step.isUnused() ? "payout.refused" : "payout.created", "", seller, id, currency, amount, requester);
    }

    public Requester requester() {
        return requester;
    }

    public String currency() {
        return currency;
    }

    public long amount() {
        return amount;
    }

    @Override
    public void write(Encoder out) {
        new Origin(gateway, requester)
                .writeIfKnown(out)
                .text(currency)
                .number(amount)
                .number(createdAtMs);
        if (!destination.isEmpty()) {
            out.number(DESTINATION_FOLLOWS).text(destination);
        }
        if (isRecovered) {
            out.number(RECOVERED);
        }
        if (isWithBank()) {
            out.number(WITH_BANK);
        }
        if (returns > 0) {
            out.number(RETURNS_FOLLOW).number(returns).number(returnedAmount).number(returnedAtMs);
        }
        step.write(FinishTime.write(finishedAtMs, out).choice(phase));
    }

    public static Payout read(String key, Decoder in) {
        Origin origin = Origin.readIfKnown(in);
        Payout payout = new Payout(Saga.ownerOf(key), Saga.idOf(key), in.text(), in.number(), origin, in.number());
        payout.destination = in.skipIf(DESTINATION_FOLLOWS) ? in.text() : "";
        payout.isRecovered = in.skipIf(RECOVERED);
        payout.wasWithBank = in.skipIf(WITH_BANK);
        if (in.skipIf(RETURNS_FOLLOW)) {
            payout.returns = in.count();
            payout.returnedAmount = in.number();
            payout.returnedAtMs = in.number();
        }
        payout.finishedAtMs = FinishTime.read(in);
        payout.phase = in.choice(Phase.ALL);
        payout.step = Step.read(in);
        return payout;
    }
}
