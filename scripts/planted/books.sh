# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The finance team's work.
plant hold-ignored finance:2 finance/Holds 'return stopAll() || !on(seller).isEmpty();' 'return stopAll();'
plant tax-remitted-twice finance:1 finance/HeldTax '.subtract(remitted)' ''
plant tax-adjusted-twice finance:6 finance/HeldTax 'claimed(currency) - reading.delivered' 0
plant adjusted-twice finance:2 finance/Adjustments 'known != null' false
plant sweep-forgotten finance:2 finance/Sweep 'sweep.pending.addAll(in.list(Decoder::text));' 'in.list(Decoder::text);'

# The books.
plant held-for-good reconcile:18 checkout/Refund 'context.clawbacks().review(Saga.ownerOf(key), seller, context);' ''
plant won-before-lost reconcile:1 checkout/LegReview ' + Math.min(0, balance.chargedBack)' ''
plant reversal-at-full-price reconcile:14 reconcile/Booked 'amount - step.withheld()' amount
plant reversed-leg-goes-back faults:33 checkout/Compensation 'reversal.markDoneBefore();' ''
plant reversal-ignores-chargeback faults:3 checkout/LegReview ': held);' ': held == sold.split().amount() ? held : 0);'
plant failed-reversal-stays LateFactsTest checkout/Clawbacks 'isLate = checkout.isFinal()' 'isLate = true'

# What an adapter states.
plant watermark-ignored withheld-feed-reconcile:23 reconcile/FeedEnds 'end.askedMs - feed.lagMs()' end.askedMs
plant failed-reread-dropped old-failures:1 reconcile/Rereading 'unread.add(old);' ''
