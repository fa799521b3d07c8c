# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant lost-allocation-ignores-win carts-restore checkout/Clawbacks 'balance.past(context).wonUnallocated()' 0

plant hold-has-no-event warehouse saga/Sagas 'saga.parkedKind()' Stored.PARKED
plant hold-event-at-each-rest warehouse checkout/Checkout 'phase == Phase.AUTHORIZING || isNewHold' true
plant filter-goes-by-kind warehouse events/EventFilter 'types.containsAll(given)' true
plant child-read-apart warehouse events/EventFeed 'split == null ? shard' 'true ? shard'
