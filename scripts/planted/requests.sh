# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The last key that a reactor saw outlives its revocation.
plant last-key-kept decisions:7 api/Keyring 'lastKey = null;' ''

# A request is answered with 429, and carried out all the same.
plant refused-and-saved flood:1 payments/PaymentRoutes 'if (!hasRoom && !exchange.admissions().mayKnowOrder(id)) {' \
  'if (!hasRoom) { exchange.refuseAtCapacity(); hasRoom = true; } if (false) {'
