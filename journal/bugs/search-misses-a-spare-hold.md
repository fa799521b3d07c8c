# search-misses-a-spare-hold

**Found by** a model-run test of failover. It is **open**, and stated as a limit of the search. No money is wrong.

**How it shows.** An order fails over, and the hold that it left at the first gateway is voided. A search by the gateway's id of that hold, or of its void, says `"complete": true` and lists no checkout. A second hold at one gateway is missed likewise.

**Cause.** The search indexes the history, and a spare hold is never stored. The leader finds it at the gateway by the checkout's reference, and voids it from memory.

| Considered | Verdict |
| --- | --- |
| Commit a record of each spare hold, and index it | This is the fix. It needs a new command and a new kind of record, which splits, eviction and restores must all carry, so it was left for the next level of the formats. No code was written |
| After a miss, read the id at each gateway, and follow its reference | Every mistyped id would spend the gateways' budget, and the search would fail while any gateway is down |

**Meanwhile.** The gateway's own record of the hold has the checkout's id, in its reference.

**Test.** `SecondGatewayTest.aSearchFindsTheHoldThatAFailoverLeftBehind` is expected to fail.
