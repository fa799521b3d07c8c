package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.saga.Verdict;

/**
 * Works out what a full refund took in a lost cluster. Its amounts were fixed when it was saved, and what remains now may be more or
 * less. A part that the gateway doesn't show had no card share, never left, or didn't exist. Unless the records leave just one of
 * those possible, the request is refused, and its client sends the parts that it was told of.
 */
record LostFullRefund(Checkout checkout, List<Refunds.Part> parts, Refundable refundable, Context context) {
    /** @param parts with the shares of each that has no call */
    record Finding(Verdict verdict, List<Refunds.Part> parts) {
        static final Finding UNKNOWN = new Finding(Verdict.PARTS_UNKNOWN, List.of());
        static final Finding NOT_MADE = new Finding(Verdict.WOULD_FAIL, List.of());
    }

    Finding find() {
        List<Refunds.Part> made =
                parts.stream().filter(part -> part.made() != null).toList();
        RefundTerms.Parts named = Refunds.lostParts(parts);
        if (made.isEmpty()) {
            return untraced();
        }
        return named.begun() == 0 ? unnamed(made) : named(named);
    }

    /** The parts at the gateway name the others, and their total bears the missing amounts out. */
    private Finding named(RefundTerms.Parts named) {
        List<Refunds.Part> all = new ArrayList<>();
        long total = 0;
        boolean needsTotal = false;
        for (Refunds.Part part : parts) {
            Refund made = part.made();
            Funding shares = sharesOf(part);
            if (made != null) {
                total += made.split().amount();
                all.add(part);
            } else if (named.hasCall(part.bit())) {
                total += left(part);
                needsTotal = true;
                all.add(part);
            } else if (shares != null) {
                total += shares.total();
                needsTotal |= named.total() != 0
                        || waysOf(part).stream().filter(each -> !each.isEmpty()).count() > 1;
                all.add(part.to(shares));
            } else {
                return Finding.UNKNOWN;
            }
        }
        return needsTotal && total != named.total() ? Finding.UNKNOWN : new Finding(Verdict.OK, all);
    }

    /** Release 0.4 made these parts, or they have no call and their client has sent them, which says that there were no others. */
    private Finding unnamed(List<Refunds.Part> made) {
        List<Refund> withCall = made.stream()
                .map(part -> requireNonNull(part.made()))
                .filter(refund -> refund.shares().card() > 0)
                .toList();
        boolean areAll = withCall.isEmpty()
                || parts.stream()
                        .filter(part -> part.made() == null && left(part) > 0)
                        .allMatch(part -> withCall.stream().anyMatch(refund -> wasPaidBefore(refund, part)));
        return areAll ? new Finding(Verdict.OK, made) : Finding.UNKNOWN;
    }

    private boolean wasPaidBefore(Refund refund, Refunds.Part captured) {
        return context.clawbacks()
                .breaks()
                .cameInOrder(
                        checkout.key(),
                        refund.step().operation(),
                        checkout.steps().capture(captured.leg()).operation());
    }

    private Finding untraced() {
        List<Refunds.Part> sold =
                parts.stream().filter(part -> checkout.isSold(part.leg())).toList();
        List<Refunds.Part> cardless =
                sold.stream().filter(part -> sharesOf(part) != null).toList();
        List<Refunds.Part> others = sold.stream()
                .filter(part -> !cardless.contains(part) && left(part) > 0)
                .toList();
        if (cardless.isEmpty()
                || (checkout.perLeg() == null
                        && others.stream().anyMatch(part -> waysOf(part).isEmpty()))) {
            return Finding.NOT_MADE;
        }
        boolean isCertain = cardless.stream()
                .allMatch(part -> hasOneWay(part)
                        && (mayBeOutOfTurn(part) ? sold : others)
                                .stream().allMatch(other -> other.equals(part) || wasEmptiedBefore(part, other)));
        return isCertain
                ? new Finding(
                        Verdict.OK,
                        cardless.stream().map(part -> part.to(sharesOf(part))).toList())
                : Finding.UNKNOWN;
    }

    /** If more remains now, the part may have been of that, and never have left. */
    private boolean hasOneWay(Refunds.Part part) {
        return waysOf(part).stream().allMatch(shares -> shares.total() == left(part));
    }

    /** Whether its leg may have been sold only after the full refund. */
    private boolean mayBeOutOfTurn(Refunds.Part part) {
        PerLeg legs = checkout.perLeg();
        return legs != null && legs.isCapturedSinceRestore(part.leg(), context);
    }

    private boolean wasEmptiedBefore(Refunds.Part part, Refunds.Part captured) {
        PerLeg legs = checkout.perLeg();
        return legs != null && (legs.emptiedBefore(captured.leg()) & part.bit()) != 0;
    }

    /** Those of the latest state in which it takes something, and gives the card nothing. */
    private @Nullable Funding sharesOf(Refunds.Part part) {
        return waysOf(part).stream()
                .filter(shares -> !shares.isEmpty())
                .findFirst()
                .orElse(null);
    }

    private Set<Funding> waysOf(Refunds.Part part) {
        LegBalance balance = refundable.find(checkout.key(), part.seller());
        return checkout.isSold(part.leg())
                ? balance.past(context).waysWithoutCard(checkout.sold(part.leg()), balance, LegPast.ALL)
                : Set.of();
    }

    private long left(Refunds.Part part) {
        return checkout.isSold(part.leg()) ? refundable.left(checkout.key(), checkout.sold(part.leg())) : 0;
    }
}
