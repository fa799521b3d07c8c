# declined-undoing-raises-no-alert

**Found by** a model's reading of the alerts.

**How it showed.** The gateway declined every attempt at a void or a reversal. The checkout stayed `compensating` with the shopper's money, and no alert's metric moved.

**Cause.** A decline is an answer, so it is neither a failed call nor an unknown outcome, and each attempt is a new call with an age of its own.

**Fix.** The gauge `failing_undoings` counts the voids and reversals that are past their eighth attempt, which a new leader knows too. `UndoingFails` fires after five minutes of that.

**Cost.** One more metric and alert. The money still waits for the gateway.

**Why it can't end sooner.** Only the gateway can give the money back. While it declines, `compensated` would be false, and so would `completed`, since a leg is missing. Nothing shows this before the checkout is accepted.

**Test.** `FailingUndoingTest`, and `deploy/alerts-test.yml`. `itsCheckoutEndsInTime` is expected to fail.
