# old-copies-finish-open-payments

**Found by** a model's reading of [the refusals after a restart](all-old-disks-deny-sales.md). **Fixed.**

**How it showed.** A payout was open when the folders were copied. It was then settled as failed, and the seller was paid under another id. On the copies, the first was sent too, even after the feed had proved the loss.
Likewise a hold that had been captured since was timed out, and its void was sent.

**Cause.** A shard in doubt refused its callers, but went on with its own work. We had taken that for harmless, since each call keeps its key.

**Fix.** It makes no call for a payment, times nothing out and releases no funds until it is assured. After a proved loss it goes on only with the ids that [can safely be repeats](repeat-after-rollback-charges-twice.md).

**Cost.** After most of a shard's nodes restart without a synchronous archive, open payments wait for every feed too.

**Test.** `RolledBackTest.aPayoutThatWasOpenInTheCopiesIsNotMadeBesideItsReplacement` and `norDoesAHoldExpireThatHasBeenCaptured`.
