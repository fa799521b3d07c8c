# restore-revives-unvoided-challenge

**Found by** a model-run test of the fixes to restores.

**How it showed.** A challenge from after the backup timed out while the gateway took no void. Sent again, its order got a new deadline, and its shopper passed on the old page and was charged.

**Cause.** Only the lost log had the deadline.

**Fix.** Such an order is undone if its challenge is still open. Its shopper may have had time left, and must order again. [Hiding the timeout](restore-completes-unvoided-cancel.md) would have shown a challenge that can no longer be passed.

**It stays open** for a manual order whose shopper passes late, but before the order is sent again. That comes back `authorized`, and is charged only if its shop captures it. The deadline in the authorization's metadata would tell, where the adapter dates passes. That wasn't built.

**Test.** `UntracedTest.aChallengeThatTimedOutWithoutAVoidIsNotRevived`. `norIsAManualOneThatWasPassedSince` is expected to fail.
