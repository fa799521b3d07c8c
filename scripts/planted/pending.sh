# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Pending funds.
plant refund-skips-pending pending pending/PendingFunds 'count > 0 &&' 'false &&'
plant won-dispute-payable pending pending/PendingFunds 'after.amount() - before.amount()' 0
plant early-chargeback-missed pending pending/PendingFunds '.plus(earnedBefore(sale))' ''
plant released-twice pending pending/PendingFunds 'if (!funds.isPending()) {' 'if (false) {'
plant released-early pending pending/PendingFunds 'deadlines.takeDue(nowMs,' 'deadlines.takeDue(nowMs + 500,'
plant release-times-lost pending pending/PendingFunds 'deadlines.load(in);' 'new DeadlineIndex(history).load(in);'
plant pending-posted-nowhere pending journal/SellerAccounts 'hasRoomForPending() ? Totals.SELLER_WORDS' 'false ? Totals.SELLER_WORDS'
plant released-on-standby lost-releases leader/TimedReleases '&& !isStandingBy()' ''
plant release-ignores-changes pending pending/FundsRecords 'later == null ? sold' 'true ? sold'
plant old-legs-forgotten pending-upgrade pending/FundsRecords 'hasNamedLegs &= !journal.isEmpty()' 'hasNamedLegs = false'
plant release-not-listed pending pending/FundsRecords 'changed.kind() == Stored.RELEASE' false
plant run-forgets-returns pending ledger/RunReturns 'ledger.isMadeByRun(payout.key())' false
