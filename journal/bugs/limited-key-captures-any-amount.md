# limited-key-captures-any-amount

**Found by** a model-run test of 0.5.0.

**How it showed.** A key that was limited to USD 1,000 captured USD 5,000,000.

**Cause.** Each handler had to remember the limit.

**Fix.** Such a key is refused by any checkout or finance write that doesn't declare that it checks its amount, or moves
none. Captures, cancels and releases check it. The first version counted only what a reduced capture took, so capturing
1 gave up a large leg. It counts the leg now.

**Cost.** One more read for such a key, which can't release a payout hold any more.

**Test.** `RouteRulesTest.aLimitedKeyEndsNoLargerHold` and `norDoesItReleaseMore`.
