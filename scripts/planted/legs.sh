# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Per-leg capture.
plant void-before-leg legs:1 checkout/PerLeg 'anyMatch(leg -> leg.state.isUndecided())' 'anyMatch(leg -> leg.state == State.WAITING)'
plant second-parcel-is-a-repeat legs:1 checkout/PerLeg 'id.equals(known.captureId(leg))' true
plant rest-not-voided legs:1 checkout/PerLeg 'steps.uncaptured() > 0' 'count(State.CANCELED) > 0'
plant leg-terms-replaced legs:2 checkout/PerLeg 'terms.equals(known.terms(leg))' 'known.terms(leg) != null'
plant leg-shown-unposted legs:10 api/LegView 'case CAPTURING, POSTING ->' 'case CAPTURING ->' 'case CAPTURED ->' 'case POSTING, CAPTURED ->'
plant leg-and-whole legs:1 checkout/Orchestrator 'action == CheckoutCommand.Action.CANCEL || action == CheckoutCommand.Action.CAPTURE' false
plant refund-as-ordered legs:4 checkout/Refund 'checkout.sold(leg)' 'checkout.order().legs().get(leg)'
plant leg-booked-twice legs:1 reconcile/Booked '!legs.state(charge).hasEnded()' true
plant expiry-drops-capture expiring-legs:2 checkout/PerLeg 'if (state(leg) == State.WAITING)' 'if (state(leg).isUndecided())'
plant posted-sale-unlisted legs:32 ledger/LedgerMark 'number <= postedUpTo.getOrDefault(stream, 0L)' false
