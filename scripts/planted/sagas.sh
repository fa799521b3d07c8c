# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Parked holds.
plant page-left-unfinished holds:1 saga/DeadlineIndex 'if (2 * next < page.length)' 'if (false)'
plant deadlines-not-loaded holds:1 saga/DeadlineIndex 'unpaged.add(each.dueMs, each.position)' '{}'
plant ended-hold-woken holds:1 saga/ParkedSagas 'history.find(record.key(), record.position() + 1) != null' false
plant capture-after-expiry holds:2 leader/CheckoutExpiry '!checkout.awaitsShopper()' false
plant old-holds-not-parked old-holds:1 leader/CheckoutExpiry 'unparked.addAll(orchestrator.undecidedCheckouts());' ''
