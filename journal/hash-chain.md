# The hash chain, and verifying under load

Each shard's journal must be hash-chained, at almost no cost to an entry, and `verify` must recompute the chain and
every balance and compare the replicas while payments go on.

## One hash for a block

Measured as in [seller-index.md](seller-index.md), one run each, on a shared, busy machine with SHA instructions. The
variants are one-line changes: `BLOCK_BYTES = 1` in `Chain`, and no call of `chain.add` in `Journal`.

| An entry costs | Post, ns | History, bytes |
| --- | --- | --- |
| No chain | 871 | 68.2 |
| **A seal for each 16 KiB of entries** | 976 | 68.3 |
| A seal for each entry | 1,532 | 108.3 |

A hash for each entry would add 160 bytes to a four-leg checkout, more than the disk budget has left. It buys only a
finer place for a fault: a seal narrows it to about 250 entries, and the other replicas show which.

A block ends by size alone, never by time, so all replicas seal at the same entry. Java's digest can't be saved half way,
so the open block's bytes stay in memory and in the checkpoint. That turned out useful twice: the entry is encoded once,
into that buffer, and the head after *any* number of entries is one hash away, so the last entries are covered too.

Markers and days' totals aren't hashed. They follow from the entries, and `verify` recomputes them. An adjustment's
reason and key are inside its entry, and not in a record beside it, so that the chain does cover them.

## Where verification runs

These were weighed, and only the last was built.

| Option | Trouble |
| --- | --- |
| In the command, from raw history served by the API | Sends three copies of the journal to an operator's machine, exposes the stored format, and can't run in the simulation |
| In one long request | The server closes a connection that is silent for 120 s |
| As a job on the node that was asked | Another node can't answer for it, and one lane does every shard |
| **On each shard's leader, polled through any node** | Uses the leader's lane, so it works in steps of 1,000 records |

It reads each replica through the same calls that copy a shard, so the disk reads are on a worker, and the copy code and
the verifier share one reader. Each replica is compared with a snapshot of itself. The three snapshots are of different
moments, so every replica notes its head at each snapshot's count of entries, and equal counts must have equal heads.
A saved head from an earlier day is just one more count to note.

The live accounts are compared straight from the snapshot's bytes, a thousand at a time. Loading the snapshot into a
second ledger would have been shorter, and would have held the lane for the whole load.

## What it costs, and what was checked

[The figures of 0.2.2](figures-0.2.2.md#statements-and-verification) have the times. Verification doubled a typical second's submit p99 on a machine with
no idle cores. All shards verify at once and pause a fixed millisecond between steps; pausing longer when commits are
slow is the next thing to try. Taking a snapshot holds a replica's lane as long as a checkpoint does.

The first checker compared the days' totals that it met, and so couldn't notice one that was missing. Writing the test
that removes each record in turn showed that. Another test flips a bit in every record, and one edits a running node's
file and mends the checksum. In the simulation, a verification amid faults may miss a replica, but may never call one
wrong.
