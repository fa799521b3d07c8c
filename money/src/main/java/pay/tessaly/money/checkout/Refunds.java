package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.RefundTerms.Parts;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Sagas;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/** Starts and settles one shard's refunds, and keeps each checkout's {@link Returns} in step. */
record Refunds(
        ShardHistory history,
        Sagas<Checkout> checkouts,
        Sagas<Refund> sagas,
        Refundable refundable,
        Declines declines) {
    Reply ask(CheckoutCommand.AskRefund asked, boolean mayFail, Context context) {
        return ask(asked, null, mayFail, context);
    }

    /** @param lost see {@link Refund#start} */
    Reply ask(CheckoutCommand.AskRefund asked, Refund.@Nullable Lost lost, boolean mayFail, Context context) {
        String key = Saga.key(asked.checkout(), asked.id());
        Refund known = sagas.find(key);
        if (known != null) {
            boolean isSame = Party.isCalled(known.seller(), asked.seller())
                    && known.followsFrom(asked.amount(), asked.allocation())
                    && known.agreesWith(asked.note());
            return isSame ? known : Verdict.ID_REUSED;
        }
        Checkout checkout = checkouts.find(asked.checkout());
        if (checkout == null) {
            return Verdict.NOT_FOUND;
        }
        int leg = checkout.order().legOf(asked.seller());
        if (leg < 0) {
            return Verdict.SELLER_NOT_IN_CHECKOUT;
        }
        if (!(lost instanceof Refund.Lost.Shown) && !asked.allocation().isUsual() && checkout.isSold(leg)) {
            boolean wasLost = lost instanceof Refund.Lost.WithoutCard && context.level() == FeatureLevel.V0_7;
            Verdict verdict =
                    refundable.admits(checkout.key(), checkout.sold(leg), asked.amount(), asked.allocation(), wasLost);
            if (verdict != Verdict.OK) {
                return verdict;
            }
        }
        RefundNote note = context.level().atLeast(FeatureLevel.V0_3) ? asked.note() : RefundNote.NONE;
        Refund refund = Refund.start(
                key, checkout, leg, asked.amount(), asked.allocation(), note, lost, Parts.NONE, refundable, context);
        if (refund.isFinal() && !mayFail) {
            return Verdict.WOULD_FAIL;
        }
        sagas.add(refund, context.effects());
        if (!refund.isFinal()) {
            restate(checkout.key(), context);
        }
        return refund;
    }

    /** See {@link RestorationCommand.RefundToSources}. */
    Reply askWithoutCard(CheckoutCommand.AskRefund asked, Context context) {
        if (sagas.find(Saga.key(asked.checkout(), asked.id())) != null) {
            return ask(asked, false, context);
        }
        Checkout checkout = checkouts.find(asked.checkout());
        int leg = checkout == null ? -1 : checkout.order().legOf(asked.seller());
        if (checkout == null || leg < 0) {
            return Verdict.WOULD_FAIL;
        }
        Funding sources = withoutCard(checkout, leg, asked.amount(), context);
        return sources == null ? Verdict.WOULD_FAIL : askOfSources(asked, checkout, leg, sources, context);
    }

    boolean mayFollowChargeback(Checkout of, CheckoutCommand asked, Context context) {
        if (asked instanceof CheckoutCommand.AskRefund one) {
            int leg = of.order().legOf(one.seller());
            return leg >= 0 && isFunded(of, leg) && withoutCard(of, leg, one.amount(), context) == null;
        }
        if (asked instanceof CheckoutCommand.RefundAll all
                && findFull(FullRefund.key(all.checkout(), all.id())) == null) {
            List<Part> parts = partsOf(all, of, false, context);
            Verdict verdict = judge(parts, of, false, context).verdict();
            return verdict == Verdict.ID_REUSED
                    || verdict == Verdict.PARTS_UNKNOWN
                    || parts.stream()
                            .anyMatch(part -> part.made == null && part.sources == null && isFunded(of, part.leg));
        }
        return false;
    }

    private static boolean isFunded(Checkout checkout, int leg) {
        return !checkout.sold(leg).funding().isEmpty();
    }

    private @Nullable Funding withoutCard(Checkout checkout, int leg, long amount, Context context) {
        if (!checkout.isSold(leg) || !context.level().atLeast(FeatureLevel.V0_5)) {
            return null;
        }
        Order.Leg sold = checkout.sold(leg);
        LegBalance balance = refundable.find(checkout.key(), sold.seller());
        return balance.past(context).withoutCard(sold, balance, amount);
    }

    /** A failure of its capture, which was booked first, is taken to have come after it. */
    private Reply askOfSources(
            CheckoutCommand.AskRefund asked, Checkout checkout, int leg, Funding sources, Context context) {
        Order.Leg sold = checkout.sold(leg);
        if (refundable.find(checkout.key(), sold.seller()).captureFailed) {
            context.clawbacks().makeRoom(checkout, leg, sold.card(), sold.funding(), context);
        }
        Reply reply = ask(asked, new Refund.Lost.WithoutCard(sources), false, context);
        context.clawbacks().review(checkout.key(), sold.seller(), context);
        return reply;
    }

    /**
     * The amounts are fixed here, in the command that reserves them, so a racing refund can't make the two overshoot. A
     * retry finds the saved record and reserves nothing, even if a declined part has made money refundable again.
     *
     * @param mayCall false for a {@link RestorationCommand.RefundAllToSources}
     */
    Reply askAll(CheckoutCommand.RefundAll asked, boolean mayCall, Context context) {
        FullRefund known = findFull(FullRefund.key(asked.checkout(), asked.id()));
        if (known != null) {
            return Party.isCalled(known.seller(), asked.seller())
                            && known.note().agreesWith(asked.note())
                    ? show(asked.checkout(), known)
                    : Verdict.ID_REUSED;
        }
        Checkout checkout = checkouts.find(asked.checkout());
        if (checkout == null) {
            return Verdict.NOT_FOUND;
        }
        List<Part> parts = partsOf(asked, checkout, mayCall, context);
        if (parts.isEmpty()) {
            return Verdict.SELLER_NOT_IN_CHECKOUT;
        }
        if (parts.stream().noneMatch(part -> checkout.isSold(part.leg, context.level()))) {
            return Verdict.NOT_COMPLETED;
        }
        if (asked.maxAmount() != CheckoutCommand.RefundAll.ANY_AMOUNT
                && parts.stream()
                                .filter(part -> part.made == null)
                                .mapToLong(part -> Math.max(0, left(part, checkout, context.level())))
                                .sum()
                        > asked.maxAmount()) {
            return Verdict.MORE_REMAINS;
        }
        LostFullRefund.Finding found = judge(parts, checkout, mayCall, context);
        return found.verdict() == Verdict.OK ? save(asked, found.parts(), checkout, context) : found.verdict();
    }

    private LostFullRefund.Finding judge(List<Part> parts, Checkout checkout, boolean mayCall, Context context) {
        List<Part> made = parts.stream().filter(part -> part.made != null).toList();
        if (context.isRestored() && context.level().atLeast(FeatureLevel.V0_6) && (!mayCall || !made.isEmpty())) {
            // Only a full refund's own parts have its total.
            return lostParts(made).total() == 0 && isAnothersRefund(made, checkout, context)
                    ? new LostFullRefund.Finding(Verdict.ID_REUSED, parts)
                    : new LostFullRefund(
                                    checkout,
                                    parts.stream().map(part -> part.to(null)).toList(),
                                    refundable,
                                    context)
                            .find();
        }
        if (isAnothersRefund(parts, checkout, context)) {
            return new LostFullRefund.Finding(Verdict.ID_REUSED, parts);
        }
        boolean needsCall = !mayCall
                && (parts.stream().anyMatch(part -> leftWithCard(part, checkout, context.level()) > 0)
                        || parts.stream().allMatch(part -> part.sources == null || part.sources.isEmpty()));
        return new LostFullRefund.Finding(needsCall ? Verdict.WOULD_FAIL : Verdict.OK, parts);
    }

    private Reply save(CheckoutCommand.RefundAll asked, List<Part> parts, Checkout checkout, Context context) {
        Parts bits = bitsOf(parts, checkout, context.level());
        List<String> ids = new ArrayList<>();
        for (Part part : parts) {
            if (part.made != null || start(part, bits, checkout, asked.note(), context)) {
                ids.add(Saga.idOf(part.key));
            }
        }
        FullRefund made = new FullRefund(
                asked.seller().isEmpty() ? "" : parts.getFirst().seller, context.nowMs(), asked.note(), ids);
        history.append(Stored.FULL_REFUND, FullRefund.key(asked.checkout(), asked.id()), made);
        if (!ids.isEmpty()) {
            restate(checkout.key(), context);
        } else if (context.level().atLeast(FeatureLevel.V0_6)) {
            context.effects()
                    .accepted(new Act(
                            "full_refund.found_nothing",
                            checkout.key(),
                            made.seller(),
                            asked.id(),
                            checkout.order().currency(),
                            0,
                            asked.note().requester()));
        }
        return show(asked.checkout(), made);
    }

    /**
     * @param bit its own in {@link RefundTerms#fullRefundParts}, or 0 if the full refund covers one leg
     * @param made after a restore, a part may be booked again before its full refund is sent again
     * @param sources its shares, if its full refund is sent again and it can have had no call
     */
    record Part(
            String key,
            int leg,
            String seller,
            long bit,
            @Nullable Refund made,
            @Nullable Funding sources) {
        Parts lostParts() {
            boolean isOfWiderOne = made != null && bit == 0 && made.lostParts().begun() != 0;
            return made == null || isOfWiderOne ? Parts.NONE : made.lostParts();
        }

        Part to(@Nullable Funding shares) {
            return new Part(key, leg, seller, bit, made, shares);
        }
    }

    /** The parts that a lost cluster began, as those that reached the gateway name them. */
    static Parts lostParts(List<Part> parts) {
        return parts.stream().map(Part::lostParts).reduce(Parts.NONE, Parts::and);
    }

    private Parts bitsOf(List<Part> parts, Checkout checkout, FeatureLevel level) {
        long begun = parts.stream()
                .filter(part -> part.made != null
                        || (part.sources == null ? left(part, checkout, level) > 0 : !part.sources.isEmpty()))
                .mapToLong(Part::bit)
                .sum();
        long withCall = parts.stream()
                .mapToLong(part -> hasCall(part, checkout, level) ? part.bit : 0)
                .sum();
        long total = parts.stream()
                .mapToLong(part -> amountOf(part, checkout, level))
                .sum();
        return new Parts(begun, begun & ~withCall, level.atLeast(FeatureLevel.V0_6) ? total : 0);
    }

    private long amountOf(Part part, Checkout checkout, FeatureLevel level) {
        if (part.made != null) {
            return part.made.split().amount();
        }
        return part.sources != null ? part.sources.total() : Math.max(0, left(part, checkout, level));
    }

    private boolean hasCall(Part part, Checkout checkout, FeatureLevel level) {
        if (part.made != null) {
            return part.made.shares().card() > 0;
        }
        long left = leftWithCard(part, checkout, level);
        if (left <= 0) {
            return false;
        }
        Order.Leg sold = checkout.sold(part.leg);
        LegBalance balance = refundable.find(checkout.key(), sold.seller());
        return balance.nextFunding(sold, left).total() < left;
    }

    /**
     * Whether a part exists that isn't of a refund of all that remains now. A client has used its id for something else, or
     * it was made before a restore, when less remained. Its full refund's amounts were fixed then.
     */
    private boolean isAnothersRefund(List<Part> parts, Checkout checkout, Context context) {
        FeatureLevel level = context.level();
        // A missing part never reached the gateway if the others name it. Without names, only legs that were sold
        // together are taken so.
        boolean mayHaveGrown =
                (checkout.perLeg() != null && lostParts(parts).begun() == 0) || !level.atLeast(FeatureLevel.V0_5);
        return parts.stream()
                        .anyMatch(
                                part -> part.made != null && !part.made.seller().equals(part.seller))
                || (level.atLeast(FeatureLevel.V0_4)
                        && parts.stream().anyMatch(part -> part.made != null)
                        && parts.stream()
                                .filter(part -> part.made != null || mayHaveGrown)
                                .anyMatch(part -> leftWithCard(part, checkout, level) > cameBack(part, context)));
    }

    /** A part that was declined, or failed late, has made its amount refundable again, though its full refund did take it. So may an earlier refund or a dispute have. */
    private long cameBack(Part part, Context context) {
        Refund made = part.made;
        if (made == null || !context.level().atLeast(FeatureLevel.V0_5)) {
            return 0;
        }
        long amount = made.split().amount();
        boolean hasFailed = made.step().isDeclined()
                || declines.contains(
                        OperationName.ofCheckout(
                                Saga.ownerOf(part.key), made.step().operation()),
                        made.currency(),
                        made.shares().card());
        return Math.max(
                hasFailed ? amount : 0,
                refundable
                        .find(Saga.ownerOf(part.key), part.seller)
                        .past(context)
                        .cameBack());
    }

    /** Nothing, for a new part that would have no call. A restore can't have booked that one ahead of its full refund. */
    private long leftWithCard(Part part, Checkout checkout, FeatureLevel level) {
        return part.sources != null ? 0 : left(part, checkout, level);
    }

    private long left(Part part, Checkout checkout, FeatureLevel level) {
        return checkout.isSold(part.leg, level) ? refundable.left(checkout.key(), checkout.sold(part.leg)) : 0;
    }

    private List<Part> partsOf(CheckoutCommand.RefundAll asked, Checkout checkout, boolean mayCall, Context context) {
        List<Part> parts = new ArrayList<>();
        boolean coversSeveral = asked.seller().isEmpty() && checkout.order().legCount() > 1;
        FullRefund.partIds(asked, checkout.order()).forEach((seller, id) -> {
            String key = Saga.key(asked.checkout(), id);
            long bit = coversSeveral ? 1L << parts.size() : 0;
            parts.add(new Part(key, checkout.order().legOf(seller), seller, bit, sagas.find(key), null));
        });
        Parts named = lostParts(parts);
        parts.removeIf(part -> named.begun() != 0
                && (named.begun() & part.bit) == 0
                && part.lostParts().begun() == 0);
        if (!mayCall || parts.stream().anyMatch(part -> part.made != null)) {
            parts.replaceAll(part -> part.made != null ? part : part.to(sourcesOf(part, named, checkout, context)));
        }
        return parts;
    }

    /** A part that is named had found something left. */
    private @Nullable Funding sourcesOf(Part part, Parts named, Checkout checkout, Context context) {
        if (named.hasCall(part.bit)) {
            return null;
        }
        Funding sources = withoutCard(checkout, part.leg, LegPast.ALL, context);
        return named.begun() != 0 && sources != null && sources.isEmpty() ? null : sources;
    }

    /** Returns whether anything was left to refund. */
    private boolean start(Part part, Parts bits, Checkout checkout, RefundNote note, Context context) {
        if (part.sources != null) {
            var asked = new CheckoutCommand.AskRefund(
                    checkout.key(), Saga.idOf(part.key), part.seller, part.sources.total(), note);
            return !part.sources.isEmpty()
                    && askOfSources(asked, checkout, part.leg, part.sources, context) instanceof Refund;
        }
        long left = left(part, checkout, context.level());
        if (left > 0) {
            Refund refund = Refund.start(
                    part.key, checkout, part.leg, left, Allocation.USUAL, note, null, bits, refundable, context);
            sagas.add(refund, context.effects());
        }
        return left > 0;
    }

    Reply showFull(String key) {
        FullRefund found = findFull(key);
        return found == null ? Verdict.NOT_FOUND : show(key.substring(0, key.indexOf('#')), found);
    }

    private @Nullable FullRefund findFull(String key) {
        ShardHistory.Item item = history.find(key);
        return item == null ? null : FullRefund.read(item.value());
    }

    private Reply show(String checkout, FullRefund refund) {
        return Reply.of(new FullRefund.Shown(
                refund,
                refund.parts().stream()
                        .map(part -> requireNonNull(sagas.find(Saga.key(checkout, part))))
                        .toList()));
    }

    void settle(Outcome outcome, Context context) {
        Refund refund =
                sagas.findOpen(Saga.key(outcome.ref().owner(), outcome.ref().part()));
        if (refund != null && refund.settle(judge(outcome, refund, context), refundable, context)) {
            context.effects().settled(outcome.ref());
            if (refund.step().isDeclined()) {
                restate(outcome.ref().owner(), context);
            }
        }
    }

    /** A refund whose money the gateway has taken back gets no new key. */
    private Outcome judge(Outcome outcome, Refund refund, Context context) {
        if (!context.level().atLeast(FeatureLevel.V0_4)) {
            return outcome;
        }
        if (outcome.result() == Outcome.Result.KEY_DEAD && refund.step().isOutdated()) {
            boolean failed = refundable.find(outcome.ref().owner(), refund.seller()).captureFailed;
            return new Outcome(outcome.ref(), Outcome.Result.DECLINED, "", failed ? "capture_failed" : "charged_back");
        }
        return declines.judge(
                outcome, refund.step(), refund.currency(), refund.shares().card(), context.nowMs());
    }

    /** Must follow each change to what a leg has had refunded or charged back. */
    void restate(String id, Context context) {
        if (context.level().atLeast(FeatureLevel.V0_3)) {
            Checkout checkout = requireNonNull(checkouts.find(id));
            if (!checkout.restate(Returns.of(checkout, refundable))) {
                return;
            }
            if (checkout.isFinal()) {
                // Its first final record stays the only one that tells of its end, or that reconciliation books.
                history.append(Stored.RESTATED, id, checkout);
                context.effects().restated(id);
            } else {
                checkouts.changed(checkout, context.effects());
            }
        }
    }
}
