# settle-ignores-bad-row

**Found by** a model-run test of the fixes to feed rows and card numbers.

**How it showed.** A payout was made, the search lagged, and its row had a stray comma. An operator's `stuck settle --failed` failed it, and the seller was paid again.

**Cause.** A row that isn't understood stopped only the automatic proof, for which an operator's word stands in.

**Fix.** While such a row may be the call's own, the settlement gets 409, and one that was given before doesn't take effect.

That first fix left no way to end a payment that had made nothing, if such a row had its reference and no readable amount. So `OwnRows` reads the row's id at the gateway. If that is the call's operation, it counts.
If the gateway disowns the id for 10 minutes, an operator's word stands against the row. The id itself may be garbled, so no automatic proof does, and the wait is twice the longest lag of the search that a profile can declare.

**Cost.** Such a payment needs an operator, and waits 10 minutes under one leader. An operator who is wrong about a row with a garbled id, while the search lags by over 10 minutes, can fail a payment that was made.

**Test.** `AbsenceTest`: `aRowThatIsNotUnderstoodStillShowsThatSomethingWasMade`, `aRowThatIsNotUnderstoodIsReadByItsId` and `anOperatorCanEndAPayoutWhoseRowTheGatewayKeepsDisowning`.
