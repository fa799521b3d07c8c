# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Pending funds.
plant refund-skips-pending pending:1 pending/PendingFunds 'count > 0 &&' 'false &&'
plant plain-after-chargeback pending:4 pending/SalePages '&& !page.isBarred' ''
plant won-dispute-payable pending:1 pending/PendingFunds 'after.amount() - before.amount()' 0
plant early-chargeback-missed pending:7 pending/PendingFunds '.plus(earnedBefore(sale))' ''
plant released-twice pending:1 pending/PendingFunds 'if (!funds.isPending()) {' 'if (false) {'
plant released-early pending:1 pending/PendingFunds 'plain.takeDue(nowMs,' 'plain.takeDue(nowMs + 500,'
plant release-times-lost pending:1 pending/DueSales 'deadlines.load(in);' 'DeadlineIndex.inStrictOrder(history).load(in);'
plant pending-posted-nowhere pending:1 journal/SellerAccounts 'hasRoomForPending() ? width() - TOTALS' 'false ? width() - TOTALS'
plant released-on-standby lost-releases:1 leader/TimedReleases '&& !isStandingBy()' ''
plant release-ignores-changes pending:1 pending/FundsRecords 'later == null ? sold' 'true ? sold'
plant old-legs-forgotten pending-upgrade:1 pending/FundsRecords 'hasNamedLegs &= !journal.isEmpty()' 'hasNamedLegs = false'
plant release-not-listed pending:1 pending/FundsRecords 'last.kind() == Stored.RELEASE' false
plant change-not-queued pending:1 pending/PlainLegs 'addTime(asSold.deferral(), sale.position());' ''
plant page-of-sales-lost pending:1 pending/SalePages 'history.find(keyOf(number))' null
plant refund-lacks-its-time pending:1 checkout/Context 'case REFUND_RESERVED -> true' 'case REFUND_RESERVED -> false'
plant run-forgets-returns pending:1 ledger/RunReturns 'ledger.isMadeByRun(payout.key())' false
