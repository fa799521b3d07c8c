# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# 3-D Secure.
plant challenge-not-voided challenges checkout/CheckoutSteps 'open(Kind.VOID, NO_LEG, context);' ''
plant late-pass-counts challenges checkout/Challenges 'challenge.hasExpired(context.nowMs())' false
plant late-read-counts waiting-crowd gateway/WaitingShoppers 'Math.min(pass.passedAtMs(),' 'Math.min(0,'
plant no-last-read waiting-crowd leader/CheckoutExpiry 'shoppers.of(idle).lookLast(idle.key(), () -> giveUp(idle.key()));' 'giveUp(idle.key());'
plant shopper-time-counts waiting-crowd checkout/CheckoutSignals '!checkout.order().manualCapture() || checkout.captureAsked' false
plant shopper-never-asked waiting-crowd leader/CheckoutExpiry 'shoppers.of(idle).lookAt(idle.key());' ''
plant waiting-call-inherited challenges checkout/CheckoutSteps '!step.isOpen() || challenge != null' '!step.isOpen()'
plant restored-pass-voided restored-challenges checkout/Restoration 'return !checkout.isFinal()' 'return !checkout.awaitsShopper() && !checkout.isFinal()'
