# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The choice of a payout's gateway.
plant payout-goes-by-hash two-gateways:1 payout/Payout 'elsewhere.gateways() > 0' false
plant payout-takes-anothers-money two-gateways:1 journal/GatewayChoice 'place == home && funds.applyAsLong(place) >= amount' false
plant run-never-divides two-gateways:4 journal/GatewayChoice 'left == 0 ?' 'left == 0 && draws.size() == 1 ?'

# Allowances.
plant spend-without-a-loan contested-funds:2 journal/GatewayChoice 'lacking.amount() > 0' false
plant lender-keeps-its-loan contested-funds:1 journal/Loans 'addToNet(currency, asked.place(), -more);' ''
plant overdrafts-not-counted contested-funds:1 journal/GatewayChoice ' - elsewhere.overdrawnAt(place)' ''
plant loan-stays-undelivered contested-funds:4 payouts/Allowances 'undelivered.isEmpty()' true
