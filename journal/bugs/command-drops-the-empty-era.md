# command-drops-the-empty-era

**Found by** a model-run test of the fixes to restores. It was never released.

**How it showed.** After the finish, a command repeated a failed payout with its saved, empty `TPAY_ERA`, and it was paid.

**Cause.** An empty variable counted as unset, but every cluster's first era is empty.

**Fix.** A variable that is set names the era.

**Test.** `RecoverCommandTest.aCommandKeepsTheEmptyEraOfAClusterThatWasNeverRestored`.
