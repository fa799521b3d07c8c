# An archive that nobody waits for

## The problem

[The gate](archive-gate.md) puts two writes of the store into each checkout. With a delay like a cloud bucket's, a prototype added 185 ms at the median and 525 at p99. It also stops all payments with the store.
Without the gate the store holds no state that the cluster was ever in: in the prototype, 15 of 36 pairs of a checkout shard and a ledger shard disagreed.

## Finding a cut

| Option | Verdict |
| --- | --- |
| Cut every log at one time of day | Not built. A wrong clock would make a ledger swallow entries |
| Let the restore search for the newest point at which each outbox and ledger agree | Not built. It loses least, but that pair isn't the only one: the first ledger shard and a split's child rest on others too. A change of leader also leaves a hole in a shard's log, and the running cluster wouldn't know which bases the search needs, or how much would be lost |
| Shut all gates for a moment, and note the entries | Not built. Every second would have a pause as long as the slowest node |
| **Ask the leaders for their entries in a backup's order, and store that list** | Built |

The questions are ordinary reads, so their order needs no clock. Each is answered once its entry is stored, so a cut never names what the store lacks. A backup holds the outboxes meanwhile. A cut instead notes an earlier entry of each shard too,
and the restore posts what the outbox drops between the two, as [a drill](restoring-the-archive.md#a-drill-of-a-running-cluster) already did. So the restore gained no second way of reading, and the result is a backup, which [the recovery](recovery.md) knows.

The price is that one shard without a leader holds [every whole cut](bugs/trailing-archive-loses-more.md) back, and the deletion of old logs with it. A cut is also spoiled if any shard changes its leader within about a second, which is untested on thousands of shards.

## Switching while the store is down

The store then holds a complete archive, and must stay restorable if it returns a moment before the cluster is lost. If the gates simply opened, a node that had yet to hear would upload entries that rest on ones which were never stored.
So the switch starts a new epoch, and has a stage in which uploads have ended and the gates are still shut. Letting the new epoch's uploads run in that stage would avoid its pause, but has the same fault when the store is well.
The stage doesn't wait for a dead member once every shard has a leader that follows it. A member that then leads with settings from before the switch could still spoil the old epoch. A restore would refuse it, until the new one has a cut.

## A promotion that finds more than the archive has

The standby's own reconciliation is the witness, and its breaks get a series of their own, so old ones don't count.

- **A wrong guess: that every lost payment makes a break.** The capture of a hold doesn't, since its row waits for the open checkout. The standby now notes a waiting capture that nobody had asked for.
- **Another: that every row which the books lack is lost.** A feed's duplicates sent 4 of 8 seeds of `take-over-books` into a recovery that they didn't need. Only rows with no record at all count now.
- **Leaders looked for a recovery only as they began.** Giving every standby one would have changed how a complete restore inherits its calls. Instead a promotion ends each leader's duties, and starts them again at a log entry, as a split does.

So every promotion now depends on the gateways' feeds, unless the operator decides.

## A work folder that is ahead of the store

The suite `trailing` drills many moments of a store, and then takes an earlier one over with the same work folder. In 2 of 24 seeds some shards went on from their saved replay, which was beyond the store's end, and the restore refused the mixture.
An operator can meet that with a copy of a store that lags. A saved replay beyond the log's end is now dropped. One that has only passed a hole among the log's last objects isn't noticed, unless the shards then disagree.

`scripts/planted/trailing.sh` has the planted bugs.

## Both kinds, measured

```sh
./tpay bench workloads/sale.json --base 1000 --archive    # or --bucket URL, and either with --trailing
```

Each figure is of one such run. Three nodes, the gateway and the load generator shared 8 cores of a busy machine, and the folder was on the nodes' own disk, whose syncs took 0.2 ms.
A network volume adds its own time for a synced write, about twice to each checkout. The bucket was SeaweedFS on loopback, on other cores, so a distant one adds two round trips. The rows at 3,000 are of an earlier build.

| Checkouts a second | Archive | Saved, p50 / p99 ms | Added, p50 / p99 ms | Nodes' CPU for a checkout, ms |
| --- | --- | --- | --- | --- |
| 1,000 | None | 1 / 7; 1 / 6 | 4 / 16; 3 / 12 | 4.5; 4.3 |
| 1,000 | A folder | 6 / 15 | 13 / 33 | 4.7 |
| 1,000 | A folder, trailing | 1 / 7 | 4 / 15 | 4.6 |
| 1,000 | A bucket | 34 / 60 | 83 / 125 | 3.9 |
| 1,000 | A bucket, trailing | 1 / 7; 1 / 6 | 4 / 15; 3 / 13 | 4.8; 4.7 |
| 3,000 | None | 7 / 30 | 23 / 60 | 1.8 |
| 3,000 | A folder | 18 / 51 | 49 / 106 | 1.8 |

So waiting for a bucket misses the goal of 100 ms added, even on loopback, since a node writes to one only every 50 ms.

`scripts/drill.sh trailing 6000` kills all nodes during the sale. In one run with that bucket and two cores a node, the last cut was 0.4 s old.

A busy node writes up to 200 small files a second, or about 20 objects to a bucket. A new leader uploads a base before it answers: with `sale-node-down.json` at 1,000 a second, the slowest write around a killed node took 0.85 s, and 0.75 s without an archive.

### At 25,000 a second

Each row is one run of `sale.json` cut to 60 s, at b56713ee, measured from second 30. The nodes had 12 cores of a busy machine and the tools 4. SeaweedFS shared other cores with builds and tests. Every checkout was accepted, and no audit found anything.

| Archive | Added, p50 / p99 ms | Nodes' CPU for a completed checkout, us | The time that all 32 CPUs waited for the host |
| --- | --- | --- | --- |
| None | 25 / 220 | 305 | 11 s |
| A folder | 40 / 105 | 343 | 44 s |
| A bucket, trailing | 30 / 98 | 348 | 41 s |

**The folder missed both aims:** 100 ms at p99, and 10% more CPU, of which it took 12%. An earlier run under the profiler had 48 / 338 ms. The run without an archive had the worst p99 of the table,
so the machine's noise is larger than the 10% by which a trailing archive's p99 may differ, and these runs don't settle that.

In the profile the archive took 21 of 277 us for an accepted checkout: 7 for zstd, 8 for the folder's files, and 6 for the rest. A longer interval for a folder, or a quicker level for the log, might save a few. Neither was tried.

**`scripts/drill.sh trailing 25000` lost 11.0 s in its one run with that bucket, where the aim is 5.** Heavy tests had just begun on the store's cores and some of the nodes', so the store may not have been well. Its times weren't recorded.

SeaweedFS counted 19.9 writes a second from each node of a waiting archive at 300 checkouts a second. At 25,000 the segments should add about one. Our one count at that rate ran past the sale's end, and so shows nothing.
