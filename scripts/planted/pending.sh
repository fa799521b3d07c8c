# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Pending funds.
plant refund-skips-pending pending pending/PendingFunds 'count > 0 &&' 'false &&'
plant plain-after-chargeback pending pending/SalePages '&& !page.isBarred' ''
plant won-dispute-payable pending pending/PendingFunds 'after.amount() - before.amount()' 0
plant early-chargeback-missed pending pending/PendingFunds '.plus(earnedBefore(sale))' ''
plant released-twice pending pending/PendingFunds 'if (!funds.isPending()) {' 'if (false) {'
plant released-early pending pending/PendingFunds 'plain.takeDue(nowMs,' 'plain.takeDue(nowMs + 500,'
plant release-times-lost pending pending/DueSales 'deadlines.load(in);' 'DeadlineIndex.inStrictOrder(history).load(in);'
plant pending-posted-nowhere pending journal/SellerAccounts 'hasRoomForPending() ? width() - TOTALS' 'false ? width() - TOTALS'
plant released-on-standby lost-releases leader/TimedReleases '&& !isStandingBy()' ''
plant release-ignores-changes pending pending/FundsRecords 'later == null ? sold' 'true ? sold'
plant old-legs-forgotten pending-upgrade pending/FundsRecords 'hasNamedLegs &= !journal.isEmpty()' 'hasNamedLegs = false'
plant release-not-listed pending pending/FundsRecords 'last.kind() == Stored.RELEASE' false
plant change-not-queued pending pending/PlainLegs 'addTime(asSold.deferral(), sale.position());' ''
plant page-of-sales-lost pending pending/SalePages 'history.find(keyOf(number))' null
plant refund-lacks-its-time pending checkout/Context 'case REFUND_RESERVED -> true' 'case REFUND_RESERVED -> false'
plant run-forgets-returns pending ledger/RunReturns 'ledger.isMadeByRun(payout.key())' false
