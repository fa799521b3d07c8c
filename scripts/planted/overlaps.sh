# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Captures that leave while the authorization's outcome commits.
plant capture-a-found-hold early-captures:35 gateway/InFlightCall \
  'answered == Activity.SENDING && decided.succeeded()' 'decided.succeeded()'
plant capture-a-second-hold early-captures:1 gateway/EarlyCaptures \
  '!checkout.mayCaptureEarly(orchestrator.level())' false 'authorization.earlyCaptures = captures;' '' \
  'dispatcher.startEarlyCapture(' 'send(' 'public Keys opened(' \
  'void send(pay.tessaly.money.saga.GatewayCall call) { dispatcher.gateways().of(call).gateway().send(call, 5000, _ -> {}); } public Keys opened('
plant new-key-on-silence early-captures:18 gateway/CallSafety 'gatewayResult.isStoredError() && ' ''
plant capture-key-as-new early-captures:10 gateway/EarlyCaptures 'return Keys.MAY_BE_USED' 'return Keys.UNUSED'
plant undo-ignores-captures early-captures:2 checkout/Compensation 'steps.capture(charge).isUnused()' false
plant look-before-void early-captures:11 checkout/Compensation \
  '&& steps.voiding().hasSucceeded()' '&& steps.authorization().hasSucceeded() && checkout.changedAtMs > checkout.createdAtMs + 1000' \
  'steps.open(Kind.CAPTURE, charge, checkout.createdAtMs, context);' \
  'steps.capture(charge).open(checkout.createdAtMs); context.effects().opened(steps.firstCapture(charge, steps.authorization().operation(), 0).with(new pay.tessaly.money.saga.GatewayCall.Barred()));'
plant pending-is-not-made early-captures:18 gateway/InFlightCall '-> onPending(operation);' \
  '-> { if (call().isBarred()) onDecided(new GatewayResult.Decided(false, ""), answered); else onPending(operation); }'
plant spare-capture-kept early-captures:16 gateway/SpareHold 'checkout.order().manualCapture()' true

