# shellcheck shell=bash
# An order with one capture, and the expiry that a gateway states.

plant one-capture-at-first-leg one-capture-legs:1 checkout/PerLeg 'steps.oneCapture && count(State.WAITING) > 0' false
plant one-capture-booked-by-leg one-capture-legs:1 reconcile/Booked '!ended.checkout().steps().hasOneCapture()' true
plant plan-stays-at-failover GatewayMovesTest checkout/GatewayMoves 'asked.oneCapture()' steps.oneCapture
plant reversal-withholds-one-leg one-capture-faults:50 checkout/LegReview 'isOwn && checkout.steps.oneCapture' false
plant dispute-ignores-refunds restored-one-capture:3 checkout/Restoration 'place != null && shown.status() != Trace.Status.DECLINED' false
plant win-to-first-leg one-capture-carts:1 checkout/SharedCapture \
  'dispute < 0 ? 0 : share(leg, dispute).unwon' 'leg == legs[0] ? balanceOf(leg).disputed() : 0'
plant restored-plan-forgotten one-capture-lost-history:1 recovery/RecordSearch 'hasCaptures(true) ||' 'false &&'
plant expired-leg-restored-as-canceled restored-one-capture:1 checkout/LegDecisions '? EXPIRED : CANCELED' '? CANCELED : CANCELED'
plant stated-expiry-ignored short-holds-expiring-legs:1 checkout/HoldExpiry 'lifeMs > 0' false
plant lost-shares-guessed restored-one-capture:1 reconcile/CheckoutBooks '!shard.restoration().isUnderWay()' true
plant restore-never-ends restored-one-capture:1 checkout/Restoration 'count > 0 && !hasEnded' 'count > 0'
