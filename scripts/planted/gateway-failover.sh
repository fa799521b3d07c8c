# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Orders that may move to another gateway.
plant fail-over-past-early-capture GatewayMovesTest checkout/Checkout '!order.mayFailOver()' true
plant first-token-everywhere gateway-failover:1 checkout/Order 'method.gateway().equals(gateway)' true
plant abandoned-hold-unwatched gateway-failover:2 checkout/GatewayMoves 'steps.abandoned.with(steps.gateway.number() - 1)' steps.abandoned
plant restored-order-stays-put restored-failover:1 checkout/GatewayMoves 'steps.gateway : found.gateway()' 'steps.gateway : steps.gateway'
plant restore-searches-one-gateway restored-failover:1 gateway/EveryGateway 'entry.state() != GatewayEntry.State.CLOSED' 'entry.place() == 0'
plant clearing-all-at-first two-gateways:1 journal/GatewayFunds 'accounts.get(place)' 'accounts.get(0)'
plant restore-forgets-abandoned-hold restored-failover:1 checkout/GatewayMoves 'steps.abandoned.with(found.abandoned())' steps.abandoned
plant order-beside-unread-feed dead-gateway:1 leader/ClearedCheckouts '.allMatch(continuity::hasMatched)' '.anyMatch(continuity::hasMatched)'
plant checkout-of-unread-feed dead-gateway:1 leader/ClearedCheckouts 'continuity.hasMatched(roster.get().placeOf(checkout.gateway(), id))' true
