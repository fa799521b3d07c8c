# The disk as a cache of segments

## The problem

[Sealed segments](segments.md) halved the bytes, but disks still grew by 550 GB for each billion checkouts. [Eviction](tiering.md) left the ledger, every key and the search's pages on the disk, and saved 3.5 times
on half of the data. A new replica voted only once it had copied everything. [What commands may read](what-commands-read.md) is the other half of this design.

## What stays of a segment

| Option | Bytes that stay for a checkout, with the index's 23 | Verdict |
| --- | --- | --- |
| Nothing, and live records are appended again before a pin passes them. This was the design | 23, reasoned | [Ruled out](what-commands-read.md#one-mechanism) |
| The old outline, with each record's length, kind and key, for the ledger too | About 75, reasoned | No reader would have changed, and an index could be built from the disk. But 50 million checkouts would have filled 4 GB |
| The records that commands may read, compressed for each 32 KiB of history | 54, measured (f2274635) | Lost. A page keeps two or three records, and those hardly compress |
| **The same, compressed 16 KiB at a time** | 43, measured (6a1c7fd1), with a stricter rule for the ledger | Built. By itself it took a checkout shard's outlines from 254 KB to about 154, and a ledger's from 4.5 MB to about 3.3 |

So outlines weren't deleted, as was planned. They lost their keys, and the same reader takes the old form. **A disk is therefore not strictly bounded:** it grows about twelve times more slowly, and a budget must hold that.

Without keys, three things needed an answer:

| Who needs the keys | Answer | What lost |
| --- | --- | --- |
| A replica whose index is damaged | It copies a peer's, and cuts that at its own checkpoint. If no peer has one, it fetches each segment and puts the keys back for a while | Fetching alone came first. It would take hours, and the story that damages files with the store down failed |
| A restore, whose nodes hash with a new seed | Its outlines have keys, until each node has its index | Building the index in the work folder, which several restores with different ids share |
| A look-up whose hash is another key's | It fetches that record. With 80 bits this isn't expected ever to happen. Where tests make hashes collide, outlines keep their keys | Taking an absent record for another key's. A command that missed its enclosure would then charge twice, where now it costs a repair |

An outline of 0.5 or 0.6 is made again from the store's records, since the new rule keeps some that the old one dropped. That is one atomic replacement for each, and it waits while the store is down.

## Outlining and evicting are two steps

A segment is outlined as soon as it is sealed, with no store. It is evicted only when its node is over budget, and both stores are read back just then. The outline's name says which of the two it has come to.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| When is a segment outlined? | At once | If only eviction made outlines, a node with a budget of 500 GB would copy all of that before it voted |
| When are the stores read back? | At the eviction | A check at the outlining could be months old, and doing both would double the reads |
| Which segment leaves? | The oldest, of a replica that has more to give than the node's mean | Leaving by last use needs a state for each segment, in the checkpoint and in every copy. Old reads are scattered, and would fill the disk with 4 MiB for each order |
| When is an outline thinned? | After 30 s, and then at three times the last interval, up to a day | Going round all of them, 128 in each round, came first. By the sizes measured, that takes a quarter of a core for good, and reaches the newest last |
| What counts against the budget? | The log, checkpoints, indexes, outlines, segments and unsealed history | The first run allowed a fixed 302 MB for the log, which took 90. So it kept 9 MB of segments, and never came near its budget |

## Healing

A new replica copies the outlines, the index and what is newer than the outlines, and votes. It then fetches the segments that its peer hadn't evicted, oldest first, so that it can evict them in their turn.
Until then it is `short`: no move ends, no old copy is deleted, its node isn't ready, and it asks not to lead. If it must lead, it reads old records from its peers.

**Only a cluster with a budget heals so.** Any other would pay 19 bytes a checkout for outlines that it might never use. A peer could make them when asked, but it must expand and decode each record for that.
That is reasoned at 7 ns a byte, or 75 MB of segments a second, which is slower than copying them.

The time to vote still grows with the history, by the bytes that never leave. Each outline is a file, and costs three syncs.

## Not built

| Step | Why |
| --- | --- |
| The archive stores segment files as they are | A leader uploads 4 MiB as soon as it has them, and seals them at least 32 MiB later, or 4 GiB in a burst. So it would compress twice anyway, or each base would carry all that is unsealed. The objects already have the segments' bounds, and old archives need no second reader |
| Splits share segments | The child would also inherit every key that belongs to the shard and not to an id, such as the search's runs and the breaks' index. Its index would need the parent's seed, and the archive, its second copies, restores and backups would each have to follow a chain of shards. A child evicts while it fills, so a split keeps the budget, but it reads all of its parent's history |
| Old runs of the index in the store | New ids pass a filter once in 400 times, so new checkouts would need the store |

## Measured

```sh
BUDGET=400MB WORKLOAD=workloads/sale-real.json INIT_FLAGS="--checkout-shards 2 --ledger-shards 1" WARM_S=60 HOLD_S=540 WINDOW_S=60 scripts/drill.sh budget 1500
```

Three nodes, the gateway and the load shared 16 cores with other work, which kept the load average at 50 to 115. So the sizes mean something, and the times little. Both stores were folders, and the archive trailed.

| | f2274635, as above | 6a1c7fd1, with `BUDGET=200MB HOLD_S=300` at 700 a second |
| --- | --- | --- |
| A node's history before compression | 738 MB | 214 MB |
| The most that any node's folder took, sampled every 5 s | 256 MB | 208 MB |
| Outlines and index at the end | 23 and 18 MB | 3.7 and 5.4 MB, for 226,521 checkouts |
| Fetches during the sale | 795, with only 9 MB of segments left. They weren't traced | 0 |
| The audit | 1 checkout ended 10 s late, and nothing else was wrong | 13 ended late, and nothing else was wrong |
| The least share that a minute accepted | 42% | 89% |
| Reading an old order, 30 a second, p50 / p99 | 7 / 56 ms | 5 / 138 ms |
| Saving its refund, 400 a second, p50 / p99 | 26 / 188 ms | 22 / 115 ms |
| An empty node listens, votes everywhere, and is whole | After 5.8, 11.6 and 12.0 s | After 6.7, 14.0 and 14.9 s. It voted with 93 MB of 115 |
| `verify` | Passed | Passed |

**Both runs failed their audit's `in_time` and their share of accepted submits.** The first did so in its middle, and the second mostly in its first 80 s, before anything was evicted. Both accepted everything for minutes while they evicted,
and a run without a budget stalled in the same way. So the neighbours are the likely cause. Two more runs were given up, at load averages of 110 and 130.

In one of those, sales were posted so late that their legs got keys, and the ledger's outlines kept 24% of its history. So an overload raises what never leaves.

A last run had a load average of 20 to 40 (8302ce99, with `BUDGET=250MB WARM_S=30 HOLD_S=150 WINDOW_S=30` at 2,500 a second). **It refused nothing, and its audit was clean.** No node passed 261 MB while its history grew to 411, and
the nodes made 28 fetches. Old orders were read in 2.7 ms at the median. An empty node listened after 2.0 s, and voted everywhere after 3.9. `verify` passed.

**The run of 50 million checkouts in 4 GB wasn't made,** so neither was its comparison of latencies. By these sizes, about 2.1 GB of such a node could never leave.

## What the tests found

| Found by | What |
| --- | --- |
| `eviction-stories` | A look-up from a position on still read older records through the table of recent keys |
| `eviction-stories` | Nothing was outlined on a quiet shard. Only what a checkpoint covers is sealed, and only a round asked for a checkpoint |
| `TroubledStoreTest` | [An old bug](bugs/split-counts-evicted-sales-twice.md) came back, since its fix had relied on the keys. The parent now reads such records before it takes any row |
| Reading the code | A segment that came back between two checks of one read passed for damage. An outline that an interrupted copy had left could have hidden later records |

Two planted bugs survived, and were dropped. Letting a short replica confirm that an old copy may go changes nothing, since its move doesn't end either. A peer's index that isn't cut at the checkpoint does no harm in that story,
so `OutlinesTest` checks the cut.
