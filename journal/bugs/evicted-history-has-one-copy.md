# evicted-history-has-one-copy

**Found by** reading the code. **Fixed.**

**How it showed.** If the store lost an evicted segment, its checkouts got 503 for good, and no restore worked.

**Cause.** The store had the only copy, and nothing checked it.

**Fix.** A replica evicts a segment only once a second copy is stored, and both read back right. Reads and restores take either. Each leader lists both sets every five minutes, reads eight of each back, and writes again
what is lost. That also makes the second copies after an upgrade, a take-over or a move of the archive. `keep-local --spare` puts them into another store, and the history then outlives the loss of the whole first one.

**Not chosen.** Evicting only what a backup has: the cluster can't know that the backup still exists, and nothing could put its records back.

**The second store is required** since 0.7. In 0.6 it was optional, because requiring it stops the eviction of every cluster that has only one, and the loss of that store still took the evicted checkouts
with it. But a disk that fills is seen coming, and costs no data. So `keep-local` gets 409 `no_spare`, an upgraded cluster and its restores evict nothing more, and both status commands exit 1 meanwhile.

A second store must be another one. Addresses are compared by what they name (`StoreAddress`), and one bucket or nested folders count as one. A link or a second host name can't be seen in the text, so the
store's test also looks for its probe in the other store. Two folders on one disk pass, since nothing shows that. Moving the archive into the second store is allowed, as that may be the only one left, and stops the eviction.

**Two attempts for 0.6.** A build refused `keep-local` without a second store. The regression script `split-counts-evicted-sales-twice` then couldn't run, since it evicts with one store, as the manual of 0.5 allows. Evicting nothing would fail it too.

Whatever outlives the only store must be on the nodes' disks. So a second build had one follower of each shard evict nothing. In the simulation, the store was then emptied and the archive replaced:

| Before the store's loss | The oldest checkout afterwards |
| --- | --- |
| Nothing | Unreadable, since the leader copies only its own history |
| Nothing, but leaders were then killed until that follower led | Readable, and the new archive came on |
| That follower had been rebuilt on an empty disk, and then led | Unreadable, since its peers had given it only outlines |

To complete it, every rebuild and move would have to bring the whole history back from the store. And that follower's disk would grow without the limit that `keep-local` is there to set, so disks that were sized by it would fill.

**Cost.** Evicted history takes twice the room in the store, and each replica reads it back twice.

**Test.** `EvictedCopiesTest`, and `TroubledStoreTest.historyThatTheStoreSpoilsIsWrittenAgain`.
