# java-client-picks-the-wrong-era

**Found by** a model-run test of the fixes to restores. It was never released.

**How it showed.** A call with a long deadline outlasted a restore, took up the new era, and paid a payout that had failed.

**Cause.** The client took a whole call to be new, although an earlier attempt of it had reached the lost cluster.

**Fix.** A call takes up an era only if none of its attempts can have been saved.

**What stays.** A process learns the era from its first refusal. In a restored cluster, a new payment whose attempt fails before then is refused with `old_era`, and needs `inEra`. No money moves wrongly. Reading `GET /v1/era` before the first payment would end that, and isn't built.

**Test.** `ErasTest.aCallThatOutlastsARestoreKeepsItsEra`. `aNewPaymentIsMadeThoughItsFirstAttemptFails` is expected to fail.
