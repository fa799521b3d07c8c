# release-refused-for-good-after-restore

**Found by** a model-run test of the fixes to restores.

**How it shows.** A shop sends a lost checkout again, and then its release. For the first 65 s after `promote` that gets a final 409 `not_sold`, and the funds stay pending.

**Cause.** A checkout that is sent again has no sale until it has been looked up. Captures, cancels and refunds wait for that with 503, but a release is judged by the ledger, which knows nothing of the doubt.

**It is open,** and no fix has been tried. A release that finds no sale could ask the checkout's shard whether it is in doubt.

**Test.** `ResentTooSoonTest.aReleaseWaitsForItsCheckoutsLookUp` is expected to fail.
