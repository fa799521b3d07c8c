# release-refused-for-good-after-restore

**Found by** a model-run test of the fixes to restores.

**How it showed.** A shop sent a lost checkout again, and then its release. For the first 65 s after `promote` that got a final 409 `not_sold`, and the funds stayed pending.

**Cause.** A checkout that is sent again has no sale until it has been looked up. Captures, cancels and refunds wait for that with 503, but a release was judged by a plain read of the checkout, which says nothing of the doubt.

**Fix.** That read is refused while the checkout is in doubt, and starts its look-up.

**Cost.** The release of a leg that was sold in the backup also waits, if its checkout was still open.

**Test.** `ResentTooSoonTest.aReleaseWaitsForItsCheckoutsLookUp`. Its first form gave up after a minute, which is less than the look-up's wait. It now requires that the first definite answer is 200, and that the funds are payable.
