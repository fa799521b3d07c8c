# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# What the card is asked for.
plant card-pays-gross carts:1 checkout/Order 'total += card(leg);' 'total += split(leg).amount();'
plant reduced-keeps-coupon carts:1 checkout/Order 'least, terms.amount() - least' 'least, (terms.amount() - least) / 2'

# Who gets a refund, and who bears it.
plant refund-skips-sources carts:1 checkout/Refund 'entry.shared(shares.funding(), 0)' 'entry'
plant declined-keeps-funding carts:2 checkout/LegBalance 'fundingRefunded = fundingRefunded.beyond(shares.funding());' ''
plant fee-not-capped carts:2 checkout/LegBalance 'fee > feeLeft(leg)' false
plant chosen-shares-evened carts:1 checkout/LegReview 'balance.isAllocated() && !balance.captureFailed' false
plant returned-keeps-goodwill carts:1 checkout/Clawbacks 'returned.shares().platformShare()' 0

# Late facts.
plant failure-keeps-funding carts:1 checkout/LegReview 'funding.beyond(balance.fundingUnsold)' 'Funding.NONE'
plant chargeback-takes-funding carts:2 checkout/LegReview 'Math.min(balance.disputed(), card)' 'Math.min(balance.disputed(), sold.split().amount() - balance.refundedByClient())'
plant win-keeps-allocation LostAllocationOrderTest checkout/Clawbacks '.afterWin(amount)' ''

# The platform's accounts.
plant shipping-is-payable carts:1 journal/Entry 'isRevenue ? Account.REVENUE : account' account
plant source-not-summed carts:1 journal/Balances 'source.post(posting, position);' ''

# A restore that lost history.
plant cardless-leg-dropped carts-restore:1 checkout/Reinstatement 'leg.card() > 0 || soldNothing(voiding)' true
plant lost-refund-all-card carts-restore:1 checkout/RefundTerms 'card + (parts.matches()' 'card + 0 * (parts.matches()'

# Who did what.
plant transfer-unaudited carts:1 saga/Sagas 'effects.accepted(transfer.act());' ''
plant audit-page-skips carts:2 finance/AuditFeed 'lines.isEmpty() || lines.getLast().end() == ends[shard]' true
plant summary-card-gross carts:1 journal/Turnover '!entry.funding().isEmpty()' false
plant cardless-part-unnamed carts-restore:1 checkout/Refunds '.mapToLong(Part::bit)' '.filter(part -> !isFunded(checkout, part.leg)).mapToLong(Part::bit)'
plant hold-sends-no-event warehouse:1 events/Event 'Finance.isHoldEvent(item.key())' false
