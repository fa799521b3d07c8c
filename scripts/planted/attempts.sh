# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Another card for the same order.
plant second-tab-accepted attempts checkout/PaymentAttempts 'Verdict.OK : Verdict.ID_REUSED' 'Verdict.OK : Verdict.OK'
plant attempts-share-a-key attempts checkout/PaymentAttempts 'number == 1 ? "" : Integer.toString(number)' '""'
plant wait-never-ends attempts leader/CheckoutExpiry 'if (!mustWait.test(idle.key())) {' 'if (false) {'
plant lost-attempt-ignored restored-attempts recovery/LostAttempts 'next.isEmpty()' true
