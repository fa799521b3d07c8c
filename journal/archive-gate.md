# Nothing leaves a shard before the archive has it

## The problem

A restore from a backup lost all that came after it, and needed every client to send its requests again. Uploading the log isn't enough. Shards upload at different paces, so the store holds no state that the cluster was ever in.
A prototype that only uploaded lost every node at 200 checkouts a second, with one node's uploads slowed. Of 36 pairs of a checkout shard and a ledger shard, 15 disagreed. With even delays the pairs agreed, but 6 acknowledged payments were gone.

## Where to wait

| Option | Writes of the store in a checkout | Verdict |
| --- | --- | --- |
| Apply an entry only once it is stored | 4 | One place, and no way around it. But it puts the store between Raft's commit and the applied index, which checkpoints and copies go by. Not built |
| Give each shard's roles a router that holds their writes | 2 | Objects that all shards of a reactor share keep the first router that they see, so one shard's gate would hold up another's calls. Not built |
| **Apply at once, and hold what leaves** | 2 | Built |

So there are two chokepoints and six callers. Every answer passes `ProposalBatcher`, and waits for all that is applied unless its role names an earlier entry. Every gateway call starts in `CallGate`. The outbox, two couriers, a split's child, webhooks and the void of a spare hold call `Gate.whenArchived`.
The suite `gates` stages each of them against a store that refuses writes, and each has a planted bug. Random faults reach the rare ones too seldom.

The prototype let any read of a completed checkout through. That is wrong once a refund or chargeback changes it. The leader now remembers which sagas changed in entries that aren't stored, so a read waits only for its own saga. As a side effect, stored checkouts stay readable while the store is down.

The prototype also let reads of balances through. They wait here, since a restore could take back an adjustment that such a read had shown.

## What it costs

[The trailing archive's entry](trailing-archive.md#both-kinds-measured) has the figures for a folder. On 8 cores that the nodes shared with the load generator and the gateway, both sides of the comparison missed 100 ms at 5,000 a second: 106 ms without the archive, and 176 with it.
The added time grows with the load on the reactors, likely because an entry crosses threads five times on its way to the store and back. That wasn't profiled. [The runs at 25,000 a second](trailing-archive.md) came later.

## One write for each wait

Release 0.6 wrote a log object and then [a head that tells of it](bugs/archive-tail-loss-is-unseen.md), so a checkout waited for six writes in a row.

| Option | Verdict |
| --- | --- |
| Write a head beside the object, which only announces it | A restore couldn't tell a lost object from one that a crash kept from being written, and would refuse good archives |
| Two copies of the object under new names, and the head in the background | A store that loses its newest objects loses both, and nothing shows it. That is the very fault that the head is for |
| **The head has a copy of the newest object's entries** | Chosen. The head is overwritten, so it is there with the copy, or its absence is noticed. A restore mends the loss that 0.6 only reported |

Heads are written one at a time, so a small object waits until it can start with one, which also batches them. An object that starts beside
another, as happens beyond 1 MiB, goes the old way. The price is that the log's bytes are sent twice.

Entries that nobody waits for, such as an authorization's outcome or an acknowledgement, now wait up to 500 ms for an object that somebody does wait for.

**Measured,** with `sale.json` at 1,000 a second, cut to 30 s, and `bench --archive --cold` on 16 cores of an AMD EPYC. The releases ran in turn, and one run
of 0.6.0 was stopped by the runner's time limit. The two changes weren't measured apart, and no bucket was.

| | Added p50 in the whole run, ms | Added p99 in its second half, ms |
| --- | --- | --- |
| 0.6.0 | 41.1; 41.6 | 64; 55 |
| 448625ad | 28.5; 28.9; 28.9 | 46; 42; 43 |

The aim was 15 ms at p50, so this is a miss. Each of the three waits takes 6 to 8 ms, and all else about 7.

**The gap between two objects** of a folder was 5 ms, and is now 2 for mirrored ones. In the simulation, at 1,000 a second, the archive then adds this much to the median, in ms:

| A write takes | 0.5 ms | 1 | 2 | 4 |
| --- | --- | --- | --- | --- |
| A gap of 5 ms | 9.2 | 11.0 | 13.7 | 18.9 |
| **2 ms** | 4.7 | 5.6 | 8.8 | 17.9 |
| 1 ms | 2.8 | 4.5 | 8.8 | 17.9 |

A quick folder gets twice the objects for that, and a restore reads them all, so the gap didn't go lower. **The aim is still missed.** On 12 cores, real processes added 23 and 22 ms at p50 (4f5fc4a0), and 32 ms beside busy tests (801a0d04).
In that last run each of the three waits took 7 ms, and all else 12. On the same disk a new file took 2.0 ms to write, sync and rename, and an overwrite in place 0.3.
What remains is four and a half writes: for each of three waits, half of the one under way and then its own. A write syncs a new file and then its folder, which took 3 to 13 ms on a busy ext4 disk.
A head that is overwritten in place would need one sync and no commit of the file system's journal. It would need a format that survives a torn write, and wasn't built.

## A store that is down

- **One rule refuses writes,** in the batcher, after 2 s. It covers repeats, adjustments and the outbox, which admission would have let through to be held.
- **The backlog is dropped at 64 MiB,** and a new base replaces it. The refusals alone bound nothing while the archive is being turned on, since nothing waits then.
- **Only the look for the seal calls a silent store.** Each repeated upload that hangs would keep a copy of its object.
- **A wrong guess: that a node which can't write knows whose fault that is.** With a full store, only the node that happened to be uploading failed its health check. It gave its shards to idle peers, which could store no base and so answered no reads. Idle nodes now write a probe each second.
- **The look reads a mark as well as the seal.** An unmounted volume is an empty folder, and has no seal either.

In a real run at 1,000 a second the folder was taken away for 30 s. Refusals began in the third second, the first second after its return accepted 1,410 orders, and the audit was clean.
`OUTAGE_S=300 CORES=4 scripts/drill.sh store-outage 1000` took it away for five minutes, once, on busy cores. Refusals again began in the third second. A node's live heap was 55, 54, 54 and 54 MiB after each minute,
all was final 6 s after the return, and the audit was clean.

One of 120 seeds of `store-outage` failed at 56b3b39a (seed 6), which is [now fixed](bugs/store-outage-seed.md). Held writes make the router take their shard for silent. It then probed with an order that it had sent 6 ms before,
and the first of the two refusals became a 504, since the other copy might have been saved. That answer is true, but the suite wants 429.

## Turning it on

Shutting the gates first would stop payments for as long as the old history takes. Shutting them last leaves a moment in which the store lacks what was confirmed just before. Hence three states. The planted bug `on-without-closing` skips the middle one, and the suite `early-loss` then finds a ledger that is ahead of its source or behind it.

A replica could learn of the gate from its own log, and so need no word from the other members. That changes every image. The survey of all members is what a feature level needs too, and has the same price: a member that is down holds it up.

`init --archive` founds the cluster, and then turns the archive on in the usual way. A cluster that was founded with its gates shut on a wrong path could never have served.

## Deleting

A sweep deletes what the sweep before it, ten minutes earlier, already saw superseded. Times in the objects' names would survive a change of the directory's leader, but a wrong clock would then delete a log that is needed. The price is that a cluster which never runs for ten minutes deletes nothing.

## A bucket

The client is the AWS SDK, with Apache's connection pool. Its client on `HttpURLConnection` is smaller, but the JDK keeps only five idle connections to a host, and a node has twelve uploads under way. Its asynchronous client needs Netty 4.1, beside our 4.2. Neither was run.
The SDK's own retries are off, since the callers repeat a late call beside the first.

A shard first uploaded one segment at a time, and a new leader listed all of them to find the last. Up to four now overlap, so the last no longer shows that all before it are there.
But none starts until the fourth before it is stored, so a gap can only be among the last four. A listing of the last 64 therefore finds the first gap, and only a shard that is further behind lists everything.
A node's shards share eight uploads, or turning the archive on would fill the threads that the look for the seal needs.

If the store still takes longer for a segment than the shard takes to fill one, the archive never comes on, and one that is on writes no further base.

## What the store holds

| Under the cluster's id | Holds | Is kept |
| --- | --- | --- |
| `history/SHARD/` | The shard's history, in segments of 4 MiB | For good |
| `epochs/N/base/SHARD/` | Its state, from the start of each leader's term and about every five minutes | Until 10 to 20 minutes after the next |
| `epochs/N/log/` | What one node's leaders have committed, at most every 2 ms to a folder, or 5 if nobody waits, and every 50 ms to a bucket | While a base needs it |
| `epochs/N/placement/` | The members, shards and settings | Like a base |
| `epochs/N/head/` | [How far each node has come](bugs/archive-tail-loss-is-unseen.md) | While the epoch lasts |
| `epochs/N/cut/` | The cuts of a trailing archive | Like a base |
| `opened`, `sealed` | Marks of the cluster's start and end | For good |
