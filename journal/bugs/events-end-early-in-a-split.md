# events-end-early-in-a-split

**Found by** a model-run test of leads from reading the code.

**How it showed.** With over 64 shards, a node that had missed a split said `more: false`, and left out an event of the new shard.

**Cause.** With so many shards, the pager first asks each for its end, and passes over those that it has read. That answer was only a position. A page also says whether the shard has
a child, and whether it may lack an outcome that was shown early.

**Fix.** The answer, `EventsEnd`, tells both, and a shard is passed over only if it vouches for its end and has no unknown child.

**Cost.** The longer answer waits for level `V0_4`. Until then every shard is read for each page.

**Test.** `StaleFeedTest`.
