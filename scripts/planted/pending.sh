# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Pending funds.
plant refund-skips-pending pending pending/PendingFunds 'count > 0 &&' 'false &&'
plant won-dispute-payable pending pending/PendingFunds 'move(EntryKind.FUNDS_DEFERRED, after, after.amount() - before.amount(), nowMs);' ''
plant early-chargeback-missed pending pending/PendingFunds 'earnedBefore(sale) + ' ''
plant released-twice pending pending/PendingFunds 'if (!funds.isPending()) {' 'if (false) {'
plant released-early pending pending/PendingFunds 'deadlines.takeDue(nowMs,' 'deadlines.takeDue(nowMs + 500,'
plant release-times-lost pending pending/PendingFunds 'deadlines.load(in);' 'new DeadlineIndex(history).load(in);'
plant pending-posted-nowhere pending journal/AccountTable 'entry.kind().cause() == EntryKind.Cause.PENDING_FUNDS &&' 'false &&'
plant released-on-standby lost-releases leader/TimedReleases '&& !isStandingBy()' ''
