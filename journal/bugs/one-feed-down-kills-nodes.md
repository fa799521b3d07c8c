# one-feed-down-kills-nodes

**Found by** a model-run test under load.

**How it showed.** One of two settlement feeds couldn't be read, while both gateways took payments. The checkout shard's leaders ran out of memory, one after another.

**Cause.** The records of the silent gateway filled their table, which stopped the scan. That lifted the cap on rows, so all of the other gateway's were kept. A call in doubt then had them all unpacked a second time.

**Fix.** The cap holds, and the healthy gateway's rows are [ticked off in the history](../bounded-reconciliation.md). So its feed is still read, its late facts are booked, and it still vouches for payments in doubt.

**Cost.** During such an outage each of the healthy gateway's rows takes a few dozen bytes of log and about a dozen of history.

**Test.** `MatchingBacklogTest.oneFeedThatIsDownFillsNoMemoryWithTheOthersRows`.
