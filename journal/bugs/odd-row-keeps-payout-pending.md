# odd-row-keeps-payout-pending

**Found by** a model-run test of the fixes to feed rows and card numbers.

**How it showed.** A payout met a stored 500 and paid nothing. The feed had an `attempt_fee` of 25 with its reference, and the payout stayed pending.

**Cause.** The fix of [bad-row-blinds-the-witness](bad-row-blinds-the-witness.md) took every unknown row with the reference for a sign that the call had moved money.

**Fix.** A row whose amount is readable, and isn't the call's, is no such sign. No cost.

**Test.** `AbsenceTest.anUnknownRowOfAnotherAmountIsNotTakenForTheCalls`.
