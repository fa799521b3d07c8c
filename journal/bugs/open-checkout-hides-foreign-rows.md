# open-checkout-hides-foreign-rows

**Found by** a model-run test of the connectors.

**How it showed.** A manual checkout waited for its second leg. Someone captured the rest at the provider, and a settlement file had a chargeback that the books lacked. `reconcile` passed both times, with "In flight: 1", and would have for a week.

**Cause.** Any row was in flight while the saga in its reference was open. That was sound when every checkout ended within a minute.

**Fix.** While a checkout waits for its shop or shopper, a row of the feed is in flight only if its own step is open or has that operation. A row of a file is excused only while a leg is being captured. A standby, and a checkout that a restore has left in doubt, still wait, since their books may be behind.

**Cost.** Each round of matching reads the checkout of such a row once more.

**Tests.** `ForeignRowsTest.aCheckoutThatWaitsForItsShopHidesNone`, and `ReconcileCommandTest.aWaitingCheckoutExcusesARowOnlyWhileALegIsBeingCaptured`.
