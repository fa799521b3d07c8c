# History in sealed segments

## The problem

A checkout of `sale-real.json` took 1,018 bytes of history and 134 of index on every copy, for ever. Moves, rebuilds and backups all
copied it record by record, and a new replica then built its index from all of it.

## The form

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Where does a segment end? | At the first record that reaches a multiple of 4 MiB, as the archive's do | An entry in the log would need a leader, and says nothing that the positions don't. The log has already decided every position |
| What makes two segments the same? | Their bounds and a 64-bit hash of the uncompressed records | Compressed bytes may change with the version of zstd. SHA-256 came first, and took 1.3 ns a byte |
| What ties a file to its cluster? | Its name | A salt inside would have to be rewritten by every backup and restore |
| Where is the unsealed end? | In the same sparse file as before, with holes punched | A file for each stretch would need a conversion of its own. This way an old history is only a long unsealed end |
| How is damage mended? | A peer's records are written into the hole, reads fall back to them, and the segment is sealed again | Copying a peer's file fails when all three are damaged in different blocks. It would also be a second protocol |
| What if the table is damaged? | Each block names its own records, and is found by its checksum | A second table can share a sector with the first |

Records lose their own checksums in a block, and get them back when it is expanded. Each block is expanded and compared before it is saved.

## Blocks

These are shares of the uncompressed history, for 120,000 records of each kind of shard from `sale-real.json` at 0.6.0. The load tool's UUIDs were made
random first, since they all share eight bytes. It is one run of zstd from Python, on a busy machine.

| Block, level | Checkout shard | Ledger shard | To compress, ns a byte | To expand a block, µs |
| --- | --- | --- | --- | --- |
| 4 KiB, 3 | 0.599 | 0.551 | 9 | 14 |
| 8 KiB, 1 | 0.589 | 0.544 | 5 to 6 | 20 |
| 8 KiB, 3 | 0.576 | 0.535 | 6 to 7 | 17 to 22 |
| 8 KiB, 6 | 0.569 | 0.528 | 18 to 21 | 18 to 22 |
| 8 KiB, 1, with the first 16 KiB as a dictionary | 0.570 | 0.536 | 8 | 19 to 22 |
| 16 KiB, 1 | 0.574 | 0.534 | 4 | 30 |
| 32 KiB, 3 | 0.566 | 0.526 | 4 to 5 | 43 to 54 |

A wrong guess was that larger blocks or a dictionary would matter. Most of what is left is random ids, so they gain 2%.

**A second wrong guess: that reads would matter more than sealing.** The first build (3b4623a6) had 8 KiB at level 3. With `sale.json` at 21,000 a second on six cores, each
node's shard workers then took 31% of a core, where they had taken 6.5% at 18,000. That is about 35 µs a checkout over three replicas, and the run saturated.
These are from Java, on only 0.9 and 5 MB of this release's records, in one run on a busy machine:

| Block, level | Checkout shard | With UUIDs packed | Ledger shard | With UUIDs packed | To compress the ledger, ns a byte |
| --- | --- | --- | --- | --- | --- |
| 8 KiB, 3 | 0.523 | 0.500 | 0.442 | 0.421 | 7.6 |
| 8 KiB, 1 | 0.536 | 0.516 | 0.451 | 0.431 | 6.3 |
| 16 KiB, -1 | 0.629 | 0.545 | 0.476 | 0.445 | 4.6 |
| 16 KiB, 1 | 0.525 | 0.497 | 0.438 | 0.417 | 5.7 |
| 16 KiB, 3 | 0.512 | 0.484 | 0.429 | 0.408 | 7.2 |

Those few records misled: on whole segments of a later run, every form was near 0.52. These are 8 MB of a checkout shard and 12 of a ledger, with zstd's own CPU time, in one run on a busy machine:

| Block, level | Checkout shard | Ledger shard | To compress the ledger, ns a byte | To expand its block, µs |
| --- | --- | --- | --- | --- |
| 16 KiB, 1 | 0.520 | 0.523 | 3.5 | 24 |
| **16 KiB, 2** | **0.509** | **0.515** | 3.7 | 32 |
| 16 KiB, 3 | 0.506 | 0.513 | 4.9 | 30 |
| 32 KiB, 2 | 0.509 | 0.516 | 4.1 | 61 |
| 64 KiB, 2 | 0.501 | 0.512 | 5.1 | 134 |

No level makes sealing cheap, so a replica whose loop is busy now puts it off, until the node has 4 GiB unsealed. **That moves the cost out of a burst, and out of any
benchmark of a minute or two. A sale of hours pays it in full.** Sealing on one replica and copying the file would save two thirds of it, and [came later](sealing-once.md).

## Copies

A new replica takes the peer's segments and index runs as files, and only the rest as records. The peer keeps its runs open while they are copied, so that a merge can't take them away.
They enter the index after the snapshot's checkpoint, since an index must never be ahead of that. A segment that the peer finds damaged comes as records instead.
Segments after the checkpoint are deleted at a start, so a copy that a restart interrupts begins again, as it did before.

A backup has only segments, since a sparse file grows when it is copied carelessly. The command seals the unsealed end itself, at the same records as the nodes will.
A shared pool of segments for all backups would need its own collection of garbage. Hard links leave that to the file system.

A copy from a distant peer [starts with records](bugs/files-slow-a-distant-copy.md).

## Measured

```sh
CORES=8 RAMP_S=10 WARM_S=10 HOLD_S=48 WORKLOAD=workloads/sale-real.json INIT_FLAGS="--checkout-shards 4 --ledger-shards 2" scripts/drill.sh full-books 25000
```

Release 0.6.0 and 172ba65c took turns on a machine of 32 cores that ran nothing else, three runs each, with 1.08 million checkouts. That commit had the first form of block, and its drill took the backup during the sale.
It also has other changes, of which pending funds without keys shrank the index. In its third run the virtual CPUs waited 395 s for the host, against 1 to 7 in the others.

| On one node | 0.6.0 | 172ba65c |
| --- | --- | --- |
| History before compression, MB | 1,059, 1,066, 1,062 | 1,079, 1,079, 983 |
| Unsealed on the disk, MB | All | 220, 241, 233 |
| Segments, MB | | 501, 488, 440 |
| Index, MB | 105, 111, 101 | 23, 22, 21 |
| From an empty node's start until it has every shard, s. Its start takes 1.6 | 5.1, 5.8, 6.0 | 4.6, 4.9, 15.8 |
| A status read with the files out of the page cache, median of 200, ms | 1.8, 2.2, 2.5 | 1.3, 1.9, 3.5 |
| A backup during the sale, on the load generator's cores, MB in 14 s | 303, 390, 299 | 241, 249, 53, compressed |

Segments took 0.58 of their records. So a sealed checkout took about 605 bytes with its index, where 0.6.0 took 1,085. **The aim was 550.** The rebuild is too short to say much about large ones.
The 2,000 orders that were read lie together, so later reads may have found their blocks cached.

The final form of block (b940526d) ran twice on a shared, busy machine, with `CORES=4`, two checkout shards and one ledger shard, at 10,000 a second. Both runs reached their time limit before the closing `verify` had a verdict, and the first before its rebuild.

| On one node | 1.13 million checkouts | 0.82 million |
| --- | --- | --- |
| History before compression, unsealed, segments and index, MB | 1,142, 140, 534, 24 | 821, 167, 352, 17 |
| A sealed checkout with its index, bytes | 558 | 558 |
| The first backup | 495 MB in 37 s | 354 MB in 13 s |
| The second backup, which grew by 137 and 108 MB | Wrote 166 MB in 9.7 s | Wrote 134 MB in 6.6 s |
| An uncached status read, median | 2.9 ms | 2.1 ms |
| An empty node has every shard | | After 5.7 s |

**Backups miss the aim of 200 MB a second about tenfold,** and weren't profiled. Each of three streams fetches, compresses and syncs in turn, and much of this history was still unsealed.

Each stream now has three segments under way, takes a segment's digest before it compresses it, and hashes the files on all cores. **No gain has been shown,** since the only runs were at load averages near 100.
There a second backup wrote 104 MB in 12.9 s, and another wrote 12 MB in 14.3 s, for 6.9 s of CPU. So most of that time doesn't depend on the new bytes. The second of these fetched nothing that was evicted, since each outline has its segment's digest.

A later profile was of a second backup with 434 MB new, nearly all of one shard, on a machine with seven times as many busy threads as CPUs. It took 14, 17 and 19 s, and about 16 s of the command's CPU.
By the samples, Java code and zstd had under 5 s of that, and the compilers most of the rest. Sealing the 140 MB that the nodes hadn't sealed was about 40% of the samples, and doesn't grow with the history. So the command needs roughly 6 ms of CPU for each sealed MB,
and its start decides any backup of under a gigabyte. Images came as Base64 in JSON, which was about a tenth of a small backup's samples, and now come as bytes.

With level 2, and this release's later records, 226,521 checkouts took 977 bytes of history each. Sealed, that was 508, and **532 with the index** (6a1c7fd1, counted in a backup of one run). A more overloaded run gave about 560, since legs that are posted late get keys.

## At five million checkouts

`scripts/drill.sh full-books 25000` ran once with `sale-real.json`, four checkout shards and two ledger shards (801a0d04). Three nodes had four cores each and the tools four, while tests kept the machine's other cores and its disk busy.
It accepted 5.36 million submits, which made 5,394 MB of history. The cluster was idle for each measure.

| Measure | Result | Aim |
| --- | --- | --- |
| An empty node votes in every shard | 13.8 s, with 4,208 MB | 60 s |
| A shard of 693 MB splits, once its history is sealed | 15.3 s | 60 s |
| An uncached status read, p50 / p99 | 2.9 / 26 ms | 5 ms at p50 |
| The first backup | 2,378 MB in 31.3 s | |
| The second, which grew by 648 MB | 699 MB were new, or 1.08 times that | 1.2 times |
| Its speed | **17.3 s, or 40 MB a second** | 200 |

The split ran later on the same folders. An earlier try never began, because we had restarted the simulated gateway as another account, and the shards rightly waited for their feed.

**Why the second backup was slow.** Busy nodes put their sealing off, and 3,622 MB were still unsealed. The command fetched all of that again, only to compute digests and find that the first backup had most of those segments.
A replica now computes the id itself, and the command fetches only what is new. These ran in turn on the same folders, with sealing switched off:

| The command | Seconds | Its CPU, s |
| --- | --- | --- |
| Before | 16.6 | 41 |
| **With ids from the replica** | 11.4; 11.2; 11.5, or **62 MB a second** | 30; 31; 32 |
| The same with six streams, and not three | 9.8 | 28 |
| On 16 cores that the nodes shared, with three streams and with six | 8.7; 9.3 | 32; 41 |

Once the nodes had sealed nearly all, and two splits had added to it, 1,041 MB were new. That took 8.0, 9.2 and 8.3 s, or **at most 130 MB a second,** so the aim is missed there too. Those runs weren't profiled.

With unsealed history, what is left is mostly CPU: the command compresses 1.1 GB that the nodes haven't, and hashes all 3 GB. More streams gained too little to take more from the nodes.
We also weighed comparing only the last segment that both backups share. That needs no new call, but it infers the rest, and after a forced loss that position may lie inside a record.

## A cold page of the index

The filters pass about one new id in 400 for each run, and the leader then reads a page. Reader threads would cost a hop even when that page is cached, and the workers run at a low priority.
So the loop asks `mincore`, has the kernel read a missing page, and runs the request again each millisecond. After 100 ms it reads the page itself. In one run of 400 cold pages on a busy virtual machine, asking took the caller 98 µs at the median, and reading 267. The gain for a sale wasn't measured.
Repeats and status reads of old checkouts still read their blocks on the loop.
