# evicted-history-has-one-copy

**Found by** reading the code. **Fixed, but for the loss of a whole store when no second is named.**

**How it showed.** If the store lost an evicted segment, its checkouts got 503 for good, and no restore worked.

**Cause.** The store had the only copy, and nothing checked it.

**Fix.** A replica evicts a segment only once a second copy is stored, and both read back right. Reads and restores take either. Each leader lists both sets every five minutes, reads eight of each back, and writes again
what is lost. That also makes the second copies after an upgrade, a take-over or a move of the archive. `keep-local --spare` puts them into another store, and the history then outlives the loss of the whole first one.

**Not chosen.** Evicting only what a backup has: the cluster can't know that the backup still exists, and nothing could put its records back. Requiring a second store: that would stop the eviction of every cluster that has one, until its disks filled.
So with one store, the loss of that whole store still takes the evicted checkouts with it.

**Two attempts that failed.** A build refused `keep-local` without a second store. The regression script `split-counts-evicted-sales-twice` then couldn't run, since it evicts with one store, as the manual of 0.5 allows. Evicting nothing would fail it too.

Whatever outlives the only store must be on the nodes' disks. So a second build had one follower of each shard evict nothing. In the simulation, the store was then emptied and the archive replaced:

| Before the store's loss | The oldest checkout afterwards |
| --- | --- |
| Nothing | Unreadable, since the leader copies only its own history |
| Nothing, but leaders were then killed until that follower led | Readable, and the new archive came on |
| That follower had been rebuilt on an empty disk, and then led | Unreadable, since its peers had given it only outlines |

To complete it, every rebuild and move would have to bring the whole history back from the store. And that follower's disk would grow without the limit that `keep-local` is there to set, so disks that were sized by it would fill.

**Cost.** Evicted history takes twice the room in the store, and each replica reads it back twice.

**Test.** `EvictedCopiesTest`, and `TroubledStoreTest.historyThatTheStoreSpoilsIsWrittenAgain`. `EvictedCopiesTest.andWithoutOne` is expected to fail.
