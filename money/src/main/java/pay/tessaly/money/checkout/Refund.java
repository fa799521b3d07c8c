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
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Act;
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

    private static final int TERMS = Origin.LAST_TAG + 1;
    private static final int FOLLOWS_RESTORE = TERMS + 1;
    private static final int FUNDING = TERMS + 2;
    private static final int PLATFORM_SHARE = TERMS + 3;
    private static final int USUAL = TERMS + 4;
    private static final int NOTE_LOST = TERMS + 5;
    private static final int LOST_PARTS = TERMS + 6;
    private static final int LOST_PARTS_WITHOUT_CALL = TERMS + 7;
    private static final int LOST_TOTAL = LOST_PARTS_WITHOUT_CALL + 1;
    private static final int REFUSED_SHARES = LOST_TOTAL + 1;

    private final String key;
    private final String seller;
    private final String currency;
    private final String capture;
    private RefundShares shares;
    private RefundNote note = RefundNote.NONE;
    private Phase phase = Phase.PENDING;
    private int unposted;

    /** Its request's {@link RefundTerms}, or empty. They are fixed at its start, since a key keeps its request, and stored while it is open. */
    private String terms = "";

    /** Whether a lost cluster may have asked for it too, at another time and so with other terms. */
    private boolean followsRestore;

    /** It was booked from its row, which names the key but has no reason or metadata. */
    private boolean isNoteLost;

    private RefundTerms.Parts lostParts = RefundTerms.Parts.NONE;

    /** Null unless it failed at once. Since V0_7. */
    private @Nullable RefusedShares refused;

    private Refund(String key, String seller, String currency, String capture, long createdAtMs, RefundShares shares) {
        super(createdAtMs);
        this.key = key;
        this.seller = seller;
        this.currency = currency;
        this.capture = capture;
        this.shares = shares;
    }

    /** What a restore knows of a refund that the lost cluster made. */
    sealed interface Lost {
        /** @param terms what the gateway has of its {@link RefundTerms} */
        record Shown(String terms) implements Lost {}

        record WithoutCard(Funding sources) implements Lost {}
    }

    /**
     * @param known null for a new refund
     * @param fullRefundParts see {@link RefundTerms}
     */
    static Refund start(
            String key,
            Checkout checkout,
            int leg,
            long amount,
            Allocation asked,
            RefundNote note,
            @Nullable Lost known,
            RefundTerms.Parts fullRefundParts,
            Refundable refundable,
            Context context) {
        Order order = checkout.order();
        Order.Leg sold = checkout.sold(leg);
        String shownTerms = known instanceof Lost.Shown(String text) ? text : null;
        RefundTerms lost = shownTerms == null ? null : RefundTerms.parse(shownTerms, amount, sold.funding());
        String capture = checkout.steps().capture(leg).operation();
        long createdAtMs = lost == null ? context.nowMs() : Math.min(lost.createdAtMs(), context.nowMs());
        Refund refund = new Refund(
                key,
                sold.seller(),
                order.currency(),
                capture,
                createdAtMs,
                RefundShares.allocate(Split.whole(amount), Funding.NONE, asked));
        refund.note = lost == null || lost.keyName().equals(note.keyName())
                ? note
                : new RefundNote(note.reason(), note.metadata(), lost.keyName());
        refund.isNoteLost = lost != null && note.equals(RefundNote.NONE);
        refund.lostParts = lost == null ? RefundTerms.Parts.NONE : lost.fullRefundParts();
        boolean hasNewTerms = shownTerms == null && context.level().atLeast(FeatureLevel.V0_5);
        refund.followsRestore = hasNewTerms && context.isRestored();
        refund.gateway = checkout.gateway();
        boolean isSold = checkout.isSold(leg, context.level());
        RefundShares shares = null;
        if (known instanceof Lost.WithoutCard(Funding sources)) {
            shares = refundable.takeFromSources(checkout.key(), sold, sources, asked, context.level());
        } else if (isSold) {
            shares = shownTerms == null
                    ? refundable.take(checkout.key(), sold, amount, asked, context.level())
                    : refundable.takeAgain(
                            checkout.key(), sold, amount, lost == null ? null : lost.shares(), context.level());
        }
        if (shares == null) {
            refund.phase = isSold || checkout.phase() == Checkout.Phase.COMPLETED
                    ? Phase.EXCEEDS_CAPTURED
                    : Phase.CHECKOUT_NOT_COMPLETED;
            if (known == null && context.level().atLeast(FeatureLevel.V0_7)) {
                refund.refused = RefusedShares.of(sold.split(), amount, asked);
            }
            return refund;
        }
        refund.shares = shares;
        if (lost != null || hasNewTerms) {
            refund.terms = (lost != null
                            ? lost
                            : new RefundTerms(
                                    shares,
                                    fullRefundParts,
                                    placeOf(checkout, leg, refundable),
                                    createdAtMs,
                                    note.keyName()))
                    .text(sold.funding());
        }
        if (context.keepsPast() && shares.card() > 0) {
            refundable.remember(checkout.key(), sold.seller(), refund, context);
        }
        refund.reserve(known != null && context.level().atLeast(FeatureLevel.V0_8), context);
        return refund;
    }

    private static RefundTerms.@Nullable Place placeOf(Checkout checkout, int leg, Refundable refundable) {
        if (!checkout.steps().hasOneCapture()) {
            return null;
        }
        LegBalance balance = refundable.find(checkout.key(), checkout.sold(leg).seller());
        return new RefundTerms.Place(checkout.order().legsByName().indexOf(leg), balance.disputeShares.size());
    }

    private void reserve(boolean isRecovered, Context context) {
        Entry entry = entry(
                EntryKind.REFUND_RESERVED,
                "",
                new Origin(
                                context.level().atLeast(FeatureLevel.V0_6) ? gateway : GatewayNumber.BY_HASH,
                                note.requester())
                        .readableAt(context.level()));
        post(isRecovered ? entry.recovered() : entry, context);
        if (shares.card() > 0) {
            step.open(context.nowMs());
            forEachOpenCall(context.effects()::opened);
        } else {
            pay(context);
        }
    }

    private void pay(Context context) {
        post(entry(EntryKind.REFUND_PAID, step.operation(), Origin.UNKNOWN.at(gateway)), context);
        context.clawbacks().review(Saga.ownerOf(key), seller, context);
    }

    boolean settle(Outcome outcome, Refundable refundable, Context context) {
        if (!step.settle(outcome, context.nowMs())) {
            return false;
        }
        if (step.isOpen() && mayHaveLostKey()) {
            CheckoutSteps.skipLostKeys(step, context);
        }
        if (step.hasSucceeded()) {
            pay(context);
        } else if (step.isDeclined()) {
            refundable.giveBack(Saga.ownerOf(key), seller, this, context);
            context.clawbacks().review(Saga.ownerOf(key), seller, context);
            post(entry(EntryKind.REFUND_FAILED, "", Origin.UNKNOWN), context);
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
            phase = step.isDeclined() ? Phase.DECLINED : Phase.SUCCEEDED;
            finishedAtMs = level.atLeast(FeatureLevel.V0_3) ? Math.max(createdAtMs, nowMs) : FinishTime.UNKNOWN;
        }
        return isFinal();
    }

    private void post(Entry entry, Context context) {
        unposted++;
        context.post(entry, null);
    }

    private Entry entry(EntryKind kind, String operation, Origin origin) {
        Entry entry =
                new Entry(kind, seller, currency, split(), Saga.ownerOf(key), Saga.idOf(key), operation).from(origin);
        // The sources get their shares only once the card has its own.
        return kind == EntryKind.REFUND_PAID
                ? entry.shared(shares.funding(), 0)
                : entry.shared(Funding.NONE, shares.platformShare());
    }

    @Override
    public void forEachOpenCall(Consumer<GatewayCall> action) {
        if (step.isOpen()) {
            GatewayCall call = step.call(
                    OperationRef.Kind.REFUND,
                    Saga.ownerOf(key),
                    Saga.idOf(key),
                    gateway,
                    shares.card(),
                    currency,
                    capture);
            action.accept(terms.isEmpty() ? call : call.with(new GatewayCall.Refunding(terms)));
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

    @Override
    public Act act() {
        return new Act(
                isFinal() ? "refund.refused" : "refund.created",
                Saga.ownerOf(key),
                seller,
                Saga.idOf(key),
                currency,
                split().amount(),
                note.requester());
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
        return shares.split();
    }

    public RefundShares shares() {
        return shares;
    }

    /** The {@link RefundTerms#fullRefundParts} that a restore found at the gateway, if any. */
    RefundTerms.Parts lostParts() {
        return lostParts;
    }

    /** Whether a request for this amount and allocation means the same as the one that made it. */
    boolean followsFrom(long amount, Allocation asked) {
        RefundShares meant = refused == null
                ? shares
                : new RefundShares(refused.meant(), Funding.NONE, shares.platformShare(), refused.usual());
        return meant.followFrom(amount, asked);
    }

    boolean agreesWith(RefundNote retry) {
        return isNoteLost || note.agreesWith(retry);
    }

    public RefundNote note() {
        return note;
    }

    @Override
    public void write(Encoder out) {
        Origin.UNKNOWN
                .at(gateway)
                .write(TaggedFields.writeIfAny(out))
                .text(TERMS, step.isOpen() ? terms : "")
                .flag(FOLLOWS_RESTORE, followsRestore)
                .nested(FUNDING, shares.funding().orNull())
                .number(PLATFORM_SHARE, shares.platformShare())
                .nested(USUAL, shares.usual())
                .flag(NOTE_LOST, isNoteLost)
                .number(LOST_PARTS, lostParts.begun())
                .number(LOST_PARTS_WITHOUT_CALL, lostParts.withoutCall())
                .number(LOST_TOTAL, lostParts.total())
                .nested(REFUSED_SHARES, refused)
                .end();
        split().write(out.text(seller).text(currency).text(capture).number(createdAtMs));
        note.write(out);
        step.write(FinishTime.write(finishedAtMs, out).choice(phase).number(unposted));
    }

    public static Refund read(String key, Decoder in) {
        TaggedFields fields = TaggedFields.readIfAny(in, REFUSED_SHARES);
        Refund refund = new Refund(
                key,
                in.text(),
                in.text(),
                in.text(),
                in.number(),
                new RefundShares(
                        Split.read(in),
                        Funding.in(fields, FUNDING),
                        fields.number(PLATFORM_SHARE),
                        fields.nested(USUAL, Split::read)));
        refund.gateway = Origin.read(fields).gateway();
        refund.terms = fields.text(TERMS);
        refund.followsRestore = fields.flag(FOLLOWS_RESTORE);
        refund.isNoteLost = fields.flag(NOTE_LOST);
        refund.lostParts = new RefundTerms.Parts(
                fields.number(LOST_PARTS), fields.number(LOST_PARTS_WITHOUT_CALL), fields.number(LOST_TOTAL));
        refund.refused = fields.nested(REFUSED_SHARES, RefusedShares::read);
        refund.note = RefundNote.read(in);
        refund.finishedAtMs = FinishTime.read(in);
        refund.phase = in.choice(Phase.ALL);
        refund.unposted = in.count();
        refund.step = Step.read(in);
        return refund;
    }
}
