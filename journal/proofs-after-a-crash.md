# The minute after a crash

**Problem.** `marketplace.json` and `faults.json` each missed the minute after all nodes were killed, on a crowded machine. The gateway's
record of the `faults.json` run showed two causes.

## Proofs that never ended

A reversal met a stored 500 at 6.7 s. Its key was sent again at 48, 63, 91, 99 and 197 s, and it got a new one at 232 s. Faults came less
than 34 s apart, and each new leader started the proof again. So nearly every spoiled key of the run was still open at the last
restart. [Briefings](gateway-bounds.md) cover only a planned hand-over, and one that arrives after the next leader's first copy is ignored.

| Option | Verdict |
| --- | --- |
| Count from the process's start | It bounds earlier leaders' copies. But the new leader's own copy may be the key's first use, and a 500 doesn't say |
| Send nothing, and take a new key 34 s after the start | A request that is held up for over 30 s would then pay twice, which today it can't |
| Keep the fact in the saga's step | Changes three formats, for something that lasts half a minute |
| **A small table in the shard, `SpoiledKeys`** | Chosen. One more commit for each spoiled refund or payout, and none otherwise |

Only the time of day crosses a crash of every node, and at-most-once shouldn't rest on it. So it counts only towards the margin.
What the gateway promises is waited out on the steady clock each time: 4 s if the key is surely kept, and otherwise all 34 s.

**Whole reversals** now take the short wait, like voids. The gateway declines a second one, and the decline's search finds the first.
The leader asks the checkout whether the reversal is whole when the 500 comes, so no call carries a flag.

**What is left.** A refund or payout whose first 500 comes after the restart still needs 34 s from then. So if one was in flight at the
crash, the nodes have about 22 s to serve again. Shortening that means giving up the margin of a search that lags 30 s.

## A slow gateway taken for one without HTTP/2

Some calls were first made 60 s after the restart, though the gateway answered others in 0.2 s. Every node logged timeouts in connecting to
it, and its accept queue holds 8,192. Only HTTP/1.1 opens that many connections. A first connection that heard nothing for 5 s counted
as a refusal of HTTP/2, and that gateway lagged by seconds. This is inferred: the record doesn't hold each call's protocol.
Silence now counts only the third time in a row, or the twelfth once HTTP/2 has worked.

## The refund that succeeded after its client gave up

The `meaning` finding in `marketplace.json` was lateness. The gateway made that refund once, in the right amount, at 200.1 s. The client had
stopped asking at 200 s while it was still `pending`, so the audit had no final status to compare.
