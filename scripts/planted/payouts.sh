# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The choice of a payout's gateway.
plant payout-goes-by-hash two-gateways payout/Payout 'elsewhere.gateways() > 0' false
plant payout-takes-anothers-money two-gateways journal/GatewayFunds 'all.at(place) >= amount && place == home' false
