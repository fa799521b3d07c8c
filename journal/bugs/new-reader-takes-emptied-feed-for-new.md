# new-reader-takes-emptied-feed-for-new

**Open.** It is what remains of [lasting-cut-passes-for-the-end](lasting-cut-passes-for-the-end.md).

**Found by** 1 of 24 seeds of `careless-feed-reconcile`, while that suite had a spell in which the adapter served only the header.

**How it shows.** A shard has matched the feed's first row, the reader dies, and the adapter serves only the header from then on. The next reader takes the feed for a new and empty one, and a break opens for a later sale.

**Cause,** from a reading of the code. A reader distrusts an empty feed only if it knows of an operation that the feed has had a row for. `PositionKeeper` picks that id up once a second and then saves it, but shards can get the rows at once. A reader that dies in between leaves its successor no id.

**What is left.** No fix has been tried. The reader could hold a feed's first rows back until the id is saved, or a shard that has taken rows could give the new reader an id.
If the rows die with the reader before any shard has them, no node can know that the feed had any, so the test leaves that case out.

**Test.** `EmptiedFeedTest.aNewReaderKnowsOfARowThatWasJustMatched` is expected to fail. It kills the reader 100 to 900 ms after the first row arrives, which showed the bug in 4 of 45 seeds. It therefore tries up to 300, and stops at the first failure.
A first form polled `/v1/reconciliation` until the row was matched, and failed in none of 12 seeds, probably because that request makes the keeper pick up the id.
