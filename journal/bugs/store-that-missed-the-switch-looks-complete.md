# store-that-missed-the-switch-looks-complete

**Found by** reading the code. **Partly fixed, and open.**

**How it showed.** After `archive trail` or `--replace` in an outage, the old store looked synchronous and whole.

**Cause.** The cluster told a replaced store only once.

**Fix.** The directory keeps the stores that were left, and tells each whenever it returns. Any object of a later epoch
now marks the earlier one as incomplete.

**What is left.** The cluster is lost before the store returns, and its feeds show no loss. That store equals one whose
cluster died with the outage. Refusing in both cases means either no way out of an outage, or a question at every
promotion. The question is the fix left to try.

**Test.** `ReplacedArchiveTest.aStoreThatWasDownLearnsOfItWhenItIsBack`, and
`TroubledStoreTest.aStoreThatMissedTheSwitchDoesNotPassForComplete`, which is expected to fail.
