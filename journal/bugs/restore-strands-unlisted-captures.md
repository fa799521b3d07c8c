# After an old backup, captures that nobody had sent waited for an operator

**Found by** a model-run test on real processes. The fixes for [hidden captures](hidden-pending-capture-is-made-twice.md) and [forgotten keys](restore-sends-forgotten-refund-key.md) made it together, and no release has it.

**How it showed.** The gateway lists no captures, and the backup was 13 hours old. Between the resume and the finish, the first capture of a hold went straight to `needs_operator`.

**Cause.** One fix made such a capture a call that could pay twice, and the other dated every key from the backup. Only refunds and payouts were then held until the providers' list ruled the lost cluster's copies out.
Two places decided what can pay twice, and only one had learnt of captures.

**Fix.** `GatewayProfile.canPayTwice` decides it for both. The list of step 8 names pending captures too, and such a capture is held until then.

**Cost.** A new order's capture is held as well if its shard's leader changes before step 8, since nothing stored says that the order is new.

**Test.** `ForgottenKeyTest.aCaptureThatOnlyTheSearchCouldShowWaitsOnlyUntilThePayoutsAreOpened`.
