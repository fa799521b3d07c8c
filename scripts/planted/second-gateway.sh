# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Records that forget their gateway.
plant excess-at-hashed-gateway second-gateway-reconcile reconcile/Breaks 'excess.gateway()' 'pay.tessaly.money.saga.GatewayNumber.BY_HASH'
plant failed-reversal-at-hashed-gateway second-gateway-reconcile reconcile/Booked 'saved.gateway()' 'GatewayNumber.BY_HASH'
