# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Records that forget their gateway.
plant excess-at-hashed-gateway second-gateway-reconcile:1 reconcile/Breaks 'excess.gateway()' 'pay.tessaly.money.saga.GatewayNumber.BY_HASH'
plant failed-reversal-at-hashed-gateway second-gateway-reconcile:4 reconcile/Booked 'saved.gateway()' 'GatewayNumber.BY_HASH'
