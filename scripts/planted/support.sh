# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant declined-still-refunded support:1 checkout/Refunds 'refund.step().isDeclined()' false
plant full-refund-leaves-some support:1 checkout/Refunds 'part.leg, left, Allocation' 'part.leg, (left + 1) / 2, Allocation'
plant old-record-found support:1 search/Search 'isLatest(item) ?' 'true ?'
plant index-lag-hidden support:1 search/Search 'step < CATCH_UP_STEPS' false 'indexer.behindBytes() == 0' true
plant old-refunds-unshown support-upgrade-0.2:14 saga/Sagas 'item.position() < oldEnd' false
plant return-is-not-indexed reconcile:2 reconcile/PayoutBooks 'shard.index(fact.id(), key);' ''
plant ended-hold-is-listed console:3 leader/Inspector ' && current(id).isIdle()' ''
