# second-holds-stay-on-cards

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A gateway dropped the keys of 1,200 authorizations whose answers were lost, so each was made twice. Hundreds of second holds were never voided, and some stayed with only 900 checkouts. A few seeds of `broken-bounds` in 200 also left one.

**Cause.** There were five. A shard watched at most 1,000 checkouts, and counted some twice. An authorization whose outcome came from the last leader, or that ended in a challenge, got no watch. A watch ended on one search, however far behind, after 3 minutes whatever the profile.
A spare hold's captures were taken for absent on one search. And their refund was given up after 20 keys.

**Fix.** The cap is gone, and the searches are paced by the size of the backlog. Every authorization that may have run twice is watched, however it ends. A watch lasts as much longer as the profile needs, and ends only on a search that shows the checkout's own hold and the canaries of [the second witness](new-leader-trusts-lagging-search.md),
or after an hour. A spare capture is looked for like any other in doubt. Its refund gets a new key each minute after the first 20, and is given up only if it is still declined after a week.

A callback for a hold that the checkout doesn't use was dropped once the watch had ended. It now starts the watch again, unless the shard is still being restored.

**What has no fix.** A hold that the gateway makes after the watch has ended, and whose callback is lost. It has no row in the feed, its id is unknown, and the protocol can't list holds. So only a search for its reference can show it.
Take any rule that stops searching for a checkout at some time: a hold that is made just afterwards leaves every answer as it was. A rule that never stops must keep every such checkout in memory, and its searches either grow without bound or come ever further apart, until a hold lapses between two.
So a longer watch moves the limit and doesn't remove it. At 15 minutes it is 30 times the gateway's promise; it is 3 minutes if the key was only sent twice. The hold is never captured, and lapses.

**Cost.** After an outage, one search for each authorization that was sent twice, and its id in the shard's state until then.

**Test.** `SpareHoldsTest`. `aCallbackForAHoldThatComesAfterTheWatchHasItVoided` has the callback, and `aHoldThatComesAfterTheWatchIsVoided`, without one, is expected to fail. Builds run 64 seeds of `broken-bounds`, and 500 have passed. The refund's later keys have no test of their own.
