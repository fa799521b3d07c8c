# new-leader-trusts-lagging-search

**Found by** a model's reading of this project's manual and journal.

**How it showed.** The gateway's search lagged 60 s, and payouts and refunds were made behind a stored 500. After a failover some were made again. If the leaders' last successes were old, all were, with no node fault.

**Cause.** An empty search counted once it had shown a canary, an operation known to exist. A new leader had no canary, which counted as a pass. An idle one had only an old one, which a lagging search shows too.

**Fix.** `AbsenceProof` alone says what an empty search is worth, for new keys, declines, replays and spare holds. It needs a witness that is current: the settlement feed read to its end after the last copy could run,
or a canary that was made after that. If the feed has the reference, the operation is read by its id, so the payment ends although the search misses it. An idle leader also takes the feed's last row as a canary, since a pending operation has no row.

The feed is not read a second time. A row of an open saga already waits in its shard's reconciliation, and `FeedWitness` indexes those rows while a call asks.

Two first tries were wrong. Canaries that all of a reactor's shards shared made a scripted test miss the case that it is about, so they stayed with each leader. And one seed of `upgrade-0.3` missed the minute, because a lost read
held the feed up for its timeout of 30 s. `RepeatedReads` sends such a read again after 4 s.

**Cost.** While the feed can't be read and a shard makes no other operation, its refunds and payouts in doubt wait. A new leader waits for its first reading of the feed, a second or two, before it sends one that it inherited. A round of searching may take two more reads for canaries.

**Test.** In `AbsenceTest`: `theFeedShowsWhatALaggingSearchMisses`, `anOldOperationThatShowsProvesNothingWhileTheFeedIsDown`, `aNewLeaderTestsTheSearchWithTheFeedsLastRow` and `aLostReadOfTheFeedDoesNotCostTheMinute`.
What is left is in [two-broken-bounds-pay-twice](two-broken-bounds-pay-twice.md). Two checks had to change. `stuck-calls` hides its payout from the feed too, or it wouldn't be stuck. `Fence` lets a node that leads some shard search for a reference that the feed has served.
