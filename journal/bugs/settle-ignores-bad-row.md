# settle-ignores-bad-row

**Found by** a model-run test of the fixes to feed rows and card numbers.

**How it showed.** A payout was made, the search lagged, and its row had a stray comma. An operator's `stuck settle --failed` failed it, and the seller was paid again.

**Cause.** A row that isn't understood stopped only the automatic proof, for which an operator's word stands in.

**Fix.** While such a row may be the call's own, the settlement gets 409, and one that was given before doesn't take effect.

**Cost.** If a row has the call's reference and no readable amount, and the call made nothing, the payment stays open. No way to end it has been built.

**Test.** `AbsenceTest.aRowThatIsNotUnderstoodStillShowsThatSomethingWasMade`.
