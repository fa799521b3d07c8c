# new-reader-takes-emptied-feed-for-new

It was what remained of [lasting-cut-passes-for-the-end](lasting-cut-passes-for-the-end.md).

**Found by** 1 of 24 seeds of `careless-feed-reconcile`, while that suite had a spell in which the adapter served only the header.

**How it showed.** A shard has matched the feed's first row, the reader dies, and the adapter serves only the header from then on. The next reader takes the feed for a new and empty one, and a break opens for a later sale.

**Cause,** from a reading of the code. A reader distrusts an empty feed only if it knows of an operation that the feed has had a row for. `PositionKeeper` picks that id up once a second and then saves it, but shards can get the rows at once. A reader that dies in between leaves its successor no id.

**Fix.** No shard gets a feed's first rows until the id is committed, and the keeper proposes it at once. That costs one commit in a feed's life.
A shard could instead have given the new reader an id. But each relay would then have had to pass it up, and a shard without rows has none.

Three more ways to lack a usable id went with it.

| The way | Now |
| --- | --- |
| The feed had only rows of others, such as fees | That fact is saved in place of an id. Such a feed never counts as empty again |
| A page of a feed that had been replaced arrived late, and its id was taken for the new feed's | Only pages of the present feed count |
| The saved id was the first for ever, and a gateway needn't show an old operation | Each saved position has a recent one |

If the rows die with the reader before any shard has them, no node can know that the feed had any. Nor is the id saved while a node still runs 0.4.

**Test.** `FeedReaderTest.aShardGetsTheFirstRowOnlyOnceTheNextReaderWouldMissIt` has the order of events fixed. `EmptiedFeedTest.aNewReaderKnowsOfARowThatWasJustMatched` kills a cluster's reader 100 to 900 ms after the first row arrives.
That showed the bug in 4 of 45 seeds, and in none of 60 after the fix. It now runs nine, one for each delay.
