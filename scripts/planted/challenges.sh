# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# 3-D Secure.
plant challenge-not-voided challenges:1 checkout/CheckoutSteps 'open(Kind.VOID, NO_LEG, context);' ''
plant late-pass-counts challenges:5 checkout/Challenges 'challenge.hasExpired(context.nowMs())' false
plant late-read-counts waiting-crowd:1 gateway/WaitingShoppers 'Math.min(pass.passedAtMs(),' 'Math.min(0,'
plant no-last-read waiting-crowd:1 leader/CheckoutExpiry 'shoppers.of(idle).lookLast(idle, () -> giveUp(idle.key()));' 'giveUp(idle.key());'
plant shopper-time-counts waiting-crowd:1 checkout/CheckoutSignals '!checkout.order().manualCapture() || checkout.captureAsked' false
plant shopper-never-asked waiting-crowd:1 leader/CheckoutExpiry 'shoppers.of(idle).lookAt(idle);' ''
plant waiting-call-inherited challenges:5 checkout/CheckoutSteps '!step.isOpen() || challenge != null' '!step.isOpen()'
plant restored-pass-voided restored-challenges:1 checkout/Restoration 'return !checkout.isFinal()' 'return !checkout.awaitsShopper() && !checkout.isFinal()'
