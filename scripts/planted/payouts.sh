# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The choice of a payout's gateway.
plant payout-goes-by-hash two-gateways payout/Payout 'elsewhere.gateways() > 0' false
plant payout-takes-anothers-money two-gateways journal/GatewayChoice 'place == home && funds.applyAsLong(place) >= amount' false
plant run-never-divides two-gateways journal/GatewayChoice 'left == 0 ?' 'left == 0 && draws.size() == 1 ?'
