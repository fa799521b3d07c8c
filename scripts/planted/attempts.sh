# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Another card for the same order.
plant second-tab-accepted attempts:1 checkout/PaymentAttempts 'Verdict.OK : Verdict.ID_REUSED' 'Verdict.OK : Verdict.OK'
plant attempts-share-a-key attempts:1 checkout/PaymentAttempts 'number == 1 ? "" : Integer.toString(number)' '""'
plant wait-never-ends attempts:1 leader/CheckoutExpiry 'if (!mustWait.test(idle.key())) {' 'if (false) {'
plant lost-attempt-ignored restored-attempts:1 recovery/LostAttempts 'holds.isEmpty()' true
