# An adjustment that debits tax can't be repeated from its audit event

**Found by** a model-run test on real processes. It is **open**.

**How it shows.** The event has no `request`, so a restore by the manual loses the adjustment.

**Cause.** The request is attached to the claim of the tax, which writes no record.

**Left to try.** Attach it to the adjustment itself.

**Test.** `OpenRestoresTest.anAdjustmentOfTaxCanBeRepeatedFromItsEvent` is expected to fail.
