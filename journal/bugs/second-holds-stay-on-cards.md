# second-holds-stay-on-cards

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A gateway dropped the keys of 1,200 authorizations whose answers were lost, so each was made twice. Hundreds of second holds were never voided, and some stayed with only 900 checkouts. A few seeds of `broken-bounds` in 200 also left one.

**Cause.** There were five. A shard watched at most 1,000 checkouts, and counted some twice. An authorization whose outcome came from the last leader, or that ended in a challenge, got no watch. A watch ended on one search, however far behind, after 3 minutes whatever the profile.
A spare hold's captures were taken for absent on one search. And their refund was given up after 20 keys.

**Fix.** The cap is gone, and the searches are paced by the size of the backlog. Every authorization that may have run twice is watched, however it ends. A watch lasts as much longer as the profile needs, and ends only on a search that shows the checkout's own hold and the canaries of [the second witness](new-leader-trusts-lagging-search.md),
or after an hour. A spare capture is looked for like any other in doubt. Its refund gets a new key each minute after the first 20, and is given up only if it is still declined after a week.

A callback for a hold that the checkout doesn't use was dropped once the watch had ended. It now starts the watch again, unless the shard is still being restored.

**A hold after the watch.** One that the gateway makes later, and whose callback is lost, has no row and no known id, so only a search for its reference can show it.
We first argued that this has no fix: any rule stops searching at some time, and one that never stops must keep every such checkout in memory. Both halves were wrong in practice. Holds lapse, so the search need only go on for about as long. And parked holds had
already shown how to wait for days with no memory.

So the first watch is followed by `LaterSearches`, a part of the shard's state. Each pause is as long as all the time before it: 30 minutes, 1 hour, and so on. A hold that comes at time T is voided by about 2T.
Between two searches a checkout is one record in the history, with an entry in a `DeadlineIndex`. The record stays until its search is answered, so a crash repeats a search and never skips one, and a split's child gets it with the other records.

| Considered | Verdict |
| --- | --- |
| A longer first watch | It keeps every id in memory and in each image, and a new leader starts its time anew, so a watch of days would never end |
| Park the checkout itself, as a hold is | A final checkout would become open again for lists, events and counts |
| Count the pauses from the order's time | After an outage of days, the second search would come days later |
| Forget which holds were voided | A search shows a voided hold like any other, so each of the ten would void it again. The record names up to eight |

A shard that changed hands every two minutes never made the search that is due after three. The checkout's own time now brings that search forward. At a gateway that [closes keys](../closed-keys.md), closing the authorization's keys ends the watch at once.

**A hold after ten days.** The searches first stopped at 10.7 days, since holds lapse in a week. That confused how long a hold lasts with how late it can be made, and some holds last a month. From level 0.7 the pauses go on doubling, so twenty searches cover thirty years.
Searches without an end meet gateways that have been retired, and one that nobody answers keeps its place among the 1,000 that are due. A dead gateway could so take every place. A search at a retired gateway now gives its place up after an hour, and a closed account isn't searched.

| Considered | Verdict |
| --- | --- |
| A search every day, for ever | Each hold would be voided within a day, but the load would grow with the cluster's age, without limit |
| Stop at 30 days | It only moves the guess. Ten more searches cost little beside the first ten |

**What no rule can give.** A hold that comes weeks late, with its callback lost, can lapse by itself before the next search. It is never captured. Only closing the key rules it out.

**Cost.** For each authorization that may have run twice: its id in the shard's state during the first watch, and then ten searches in eleven days and five more in the first year, each with a small record and a commit. At most 1,000 are due in memory at once.

**Test.** `SpareHoldsTest` and `LaterSearchesTest`. The suite `late-holds` has holds that come after 20 and 40 minutes, with a split and a crash of every node, and three planted bugs. `SpareHoldsTest` also has the refund's later keys, and `SearchesAtRetiredGatewayTest` the retired gateway. No simulation runs for ten days, so only `LaterSearchesTest` covers the searches after that.
