# trailing-archive-loses-more

**Found by** a drill on overloaded CPUs. **Fixed while the store is well.**

**How it showed.** A trailing archive lost 11 s, where the aim is 5. One shard without a leader stopped the protection of all.

**Cause.** A cut needed every shard's leader and uploads.

**Fix.** While a shard is silent, the last cut is extended for the others (`Cutting`). A restore posts what a silent ledger shard lacks from the outboxes, dated at the last whole cut. The lag that is reported stays the age of that cut.

No ledger shard may be newer than a checkout shard, so a silent checkout shard still holds all ledger shards back. So does a change of leader meanwhile, a directory without a leader, or overload.
A leader therefore refuses new payments with 429 once its shard's last cut is 5 s old. It hears that age with each question for a cut, and its node also looks in the store twice a second.
It doesn't refuse if its node has lately seen the store fail, since going on without the store is what this kind of archive is for.

**Wrong guesses.** That refusing would make it a synchronous archive: no payment waits, and an outage of the store stops nothing. And that a new leader could count from its own start: two changes of leader then let 10 s of sales through.

At first a slow store counted as well. A model-run test then had 17 to 52% of its checkouts refused beside a bucket that took about a second for each call, and none beside a dead one.
A write of over 500 ms now counts as a failure, so a slow store still lengthens the loss. That may be what the first drill met.
That first build is the attempt to hold the 5 s beside a slow store, and it failed: a store that takes longer than the limit to answer can't be told from a dead one in time, and beside a dead one payments must go on.
Only [the store's own trouble](other-trouble-excuses-an-old-cut.md) excuses an old cut.

**Cost.** With a trailing archive, a checkout shard without a leader stops payouts after 5 s, and a directory without one stops all new payments.

Open payments still end meanwhile, and holds, adjustments and settings are still taken. As the manual says, those are unprotected until the shard is back. The drill at 25,000 a second wasn't repeated.

**Test.** In `TroubledStoreTest`, `oneShardWithoutALeaderLeavesTheOthersProtected` and the four after it. `aSlowStoreLosesAtMostFiveSecondsOfSalesToo` is expected to fail.
