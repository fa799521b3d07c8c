# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# What the card is asked for.
plant card-pays-gross carts checkout/Order 'total += card(leg);' 'total += split(leg).amount();'
plant reduced-keeps-coupon carts checkout/Order 'least, terms.amount() - least' 'least, (terms.amount() - least) / 2'

# Who gets a refund, and who bears it.
plant refund-skips-sources carts checkout/Refund 'entry.shared(shares.funding(), 0)' 'entry'
plant declined-keeps-funding carts checkout/LegBalance 'fundingRefunded = fundingRefunded.beyond(shares.funding());' ''
plant fee-not-capped carts checkout/LegBalance 'fee > feeLeft(leg)' false
plant chosen-shares-evened carts checkout/LegReview 'balance.isAllocated() && !balance.captureFailed' false
plant returned-keeps-goodwill carts checkout/Clawbacks 'returned.shares().platformShare()' 0

# Late facts.
plant failure-keeps-funding carts checkout/LegReview 'funding.beyond(balance.fundingUnsold)' 'Funding.NONE'
plant chargeback-takes-funding carts checkout/LegReview 'Math.min(balance.disputed(), card)' 'Math.min(balance.disputed(), sold.split().amount() - balance.refundedByClient())'
plant win-keeps-allocation carts checkout/Clawbacks '.afterWin(amount)' ''

# The platform's accounts.
plant shipping-is-payable carts journal/Entry 'isRevenue ? Account.REVENUE : account' account
plant source-not-summed carts journal/Balances 'source.post(posting, position);' ''

# A restore that lost history.
plant cardless-leg-dropped carts-restore checkout/Reinstatement 'leg.card() > 0 || soldNothing(voiding)' true
plant lost-refund-all-card carts-restore checkout/RefundTerms 'card + (parts.matches()' 'card + 0 * (parts.matches()'

# Who did what.
plant transfer-unaudited carts saga/Sagas 'effects.accepted(transfer.act());' ''
plant audit-page-skips carts finance/AuditFeed 'lines.isEmpty() || lines.getLast().end() == ends[shard]' true
plant summary-card-gross carts journal/Turnover '!entry.funding().isEmpty()' false
plant cardless-part-unnamed carts-restore checkout/Refunds '.mapToLong(Part::bit)' '.filter(part -> !isFunded(checkout, part.leg)).mapToLong(Part::bit)'
plant hold-sends-no-event warehouse events/Event 'Finance.isHoldEvent(item.key())' false
