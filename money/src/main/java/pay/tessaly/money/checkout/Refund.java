package pay.tessaly.money.checkout;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.FinishTime;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OneStepSaga;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;

/**
 * Gives back part of one leg of a checkout whose completion is decided.
 *
 * <pre>
 * (asked) ─ allowed: reserve ─► PENDING ─ succeeded, and posted ─► SUCCEEDED
 *    │                             └───── declined, and the reservation undone ─► DECLINED
 *    └─► CHECKOUT_NOT_COMPLETED or EXCEEDS_CAPTURED
 * </pre>
 */
public final class Refund extends OneStepSaga {
    public enum Phase {
        PENDING,
        SUCCEEDED,
        DECLINED,
        CHECKOUT_NOT_COMPLETED,
        EXCEEDS_CAPTURED;

        static final List<Phase> ALL = List.of(values());
    }

    private static final int STATES_TERMS = Origin.LAST_TAG + 1;
    private static final int FOLLOWS_RESTORE = STATES_TERMS + 1;

    private final String key;
    private final String seller;
    private final String currency;
    private final String capture;
    private Split split;
    private RefundNote note = RefundNote.NONE;
    private Phase phase = Phase.PENDING;
    private int unposted;

    /** Whether its request has its {@link RefundTerms}. That is fixed at its start, since a key keeps its request. */
    private boolean statesTerms;

    /** Whether a lost cluster may have asked for it too, at another time and so with other terms. */
    private boolean followsRestore;

    private Refund(String key, String seller, String currency, String capture, long createdAtMs, Split split) {
        super(createdAtMs);
        this.key = key;
        this.seller = seller;
        this.currency = currency;
        this.capture = capture;
        this.split = split;
    }

    /** @param shownTerms null for a new refund. For one that a restore books, what the gateway has of its {@link RefundTerms} */
    static Refund start(
            String key,
            Checkout checkout,
            int leg,
            long amount,
            RefundNote note,
            @Nullable String shownTerms,
            Refundable refundable,
            Context context) {
        RefundTerms lost = shownTerms == null ? null : RefundTerms.parse(shownTerms, amount);
        Order order = checkout.order();
        Order.Leg sold = checkout.sold(leg);
        String capture = checkout.steps().capture(leg).operation();
        long createdAtMs = lost == null ? context.nowMs() : Math.min(lost.createdAtMs(), context.nowMs());
        Refund refund = new Refund(key, sold.seller(), order.currency(), capture, createdAtMs, Split.whole(amount));
        refund.note = lost == null || lost.keyName().equals(note.keyName())
                ? note
                : new RefundNote(note.reason(), note.metadata(), lost.keyName());
        refund.statesTerms = shownTerms == null ? context.level().atLeast(FeatureLevel.V0_5) : lost != null;
        refund.followsRestore = shownTerms == null && refund.statesTerms && context.isRestored();
        refund.gateway = checkout.gateway();
        boolean isSold = checkout.isSold(leg, context.level());
        Split share = isSold
                ? refundable.take(checkout.key(), sold, amount, lost == null ? null : lost.share(), context.level())
                : null;
        if (share == null) {
            refund.phase = isSold || checkout.phase() == Checkout.Phase.COMPLETED
                    ? Phase.EXCEEDS_CAPTURED
                    : Phase.CHECKOUT_NOT_COMPLETED;
        } else {
            refund.split = share;
            refund.post(
                    EntryKind.REFUND_RESERVED,
                    "",
                    new Origin(GatewayNumber.BY_HASH, refund.note.requester()).readableAt(context.level()),
                    context);
            refund.step.open(context.nowMs());
            refund.forEachOpenCall(context.effects()::opened);
        }
        return refund;
    }

    boolean settle(Outcome outcome, Refundable refundable, Context context) {
        if (!step.settle(outcome, context.nowMs())) {
            return false;
        }
        while (step.isOpen() && mayHaveLostKey()) {
            step.open(context.nowMs());
        }
        if (step.hasSucceeded()) {
            post(EntryKind.REFUND_PAID, step.operation(), Origin.UNKNOWN.at(gateway), context);
            context.clawbacks().review(Saga.ownerOf(key), seller, context);
        } else if (step.isDeclined()) {
            refundable.giveBack(Saga.ownerOf(key), seller, split, context.level());
            context.clawbacks().review(Saga.ownerOf(key), seller, context);
            post(EntryKind.REFUND_FAILED, "", Origin.UNKNOWN, context);
        }
        forEachOpenCall(context.effects()::opened);
        return true;
    }

    /** Whether the gateway may have its key with a lost cluster's request. Such keys are skipped once one is proved dead. */
    public boolean mayHaveLostKey() {
        return followsRestore && step.attempt() <= CheckoutSteps.VOID_KEYS_SKIPPED;
    }

    /** The ledger has acknowledged one of this refund's entries. Returns whether that ends the refund. */
    boolean posted(long nowMs, FeatureLevel level) {
        unposted--;
        if (unposted == 0 && !step.isOpen()) {
            phase = step.hasSucceeded() ? Phase.SUCCEEDED : Phase.DECLINED;
            finishedAtMs = level.atLeast(FeatureLevel.V0_3) ? Math.max(createdAtMs, nowMs) : FinishTime.UNKNOWN;
        }
        return isFinal();
    }

    private void post(EntryKind kind, String operation, Origin origin, Context context) {
        unposted++;
        context.post(
                new Entry(kind, seller, currency, split, Saga.ownerOf(key), Saga.idOf(key), operation).from(origin),
                null);
    }

    @Override
    public void forEachOpenCall(Consumer<GatewayCall> action) {
        if (step.isOpen()) {
            GatewayCall call = step.call(
                    OperationRef.Kind.REFUND,
                    Saga.ownerOf(key),
                    Saga.idOf(key),
                    gateway,
                    split.amount(),
                    currency,
                    capture);
            action.accept(
                    statesTerms
                            ? call.with(new GatewayCall.Refunding(
                                    new RefundTerms(split, createdAtMs, note.keyName()).text()))
                            : call);
        }
    }

    @Override
    public boolean isOutdated(OperationRef ref) {
        return step.isOutdated();
    }

    @Override
    public String key() {
        return key;
    }

    @Override
    public boolean isFinal() {
        return phase != Phase.PENDING;
    }

    public Phase phase() {
        return phase;
    }

    public String seller() {
        return seller;
    }

    public String currency() {
        return currency;
    }

    public Split split() {
        return split;
    }

    public RefundNote note() {
        return note;
    }

    @Override
    public void write(Encoder out) {
        Origin.UNKNOWN
                .at(gateway)
                .write(TaggedFields.writeIfAny(out))
                .flag(STATES_TERMS, statesTerms)
                .flag(FOLLOWS_RESTORE, followsRestore)
                .end();
        split.write(out.text(seller).text(currency).text(capture).number(createdAtMs));
        note.write(out);
        step.write(FinishTime.write(finishedAtMs, out).choice(phase).number(unposted));
    }

    public static Refund read(String key, Decoder in) {
        TaggedFields fields = TaggedFields.readIfAny(in, FOLLOWS_RESTORE);
        Refund refund = new Refund(key, in.text(), in.text(), in.text(), in.number(), Split.read(in));
        refund.gateway = Origin.read(fields).gateway();
        refund.statesTerms = fields.flag(STATES_TERMS);
        refund.followsRestore = fields.flag(FOLLOWS_RESTORE);
        refund.note = RefundNote.read(in);
        refund.finishedAtMs = FinishTime.read(in);
        refund.phase = in.choice(Phase.ALL);
        refund.unposted = in.count();
        refund.step = Step.read(in);
        return refund;
    }
}
