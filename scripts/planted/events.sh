# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant lost-allocation-ignores-win carts-restore:1 checkout/Clawbacks 'balance.past(context).wonUnallocated()' 0

plant hold-has-no-event warehouse:1 saga/Sagas 'saga.parkedKind()' Stored.PARKED
plant hold-event-at-each-rest warehouse:1 checkout/Checkout 'phase == Phase.AUTHORIZING || isNewHold' true
plant filter-goes-by-kind warehouse:1 events/EventFilter 'types.containsAll(given)' true
plant child-read-apart warehouse:1 events/EventFeed 'split == null ? shard' 'true ? shard'
