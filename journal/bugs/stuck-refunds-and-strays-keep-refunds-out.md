# stuck-refunds-and-strays-keep-refunds-out

**Found by** a model-run test of the fixes to admission.

**How it shows.** 45 refunds get 503 for good, and one in ten of the others gets a stray 503. Two thirds of new refunds then get 429. No money moves wrongly.

**Cause.** The fix of [limited-refunds-wait-minutes](limited-refunds-wait-minutes.md) caused it. A stray refusal that is then taken makes the service count as slow, which allows six open calls on a node, and the stuck ones fill those.

**It is open,** and no fix has been tried. That fix stays, since refunds that were accepted and then waited for minutes are worse than a refusal.

**Test.** `StuckPaymentsTest.refundsThatAreAlwaysRefusedKeepNoOthersOutAmongStrays` is expected to fail.
