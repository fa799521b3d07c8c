# Parking holds on disk

**Problem.** A manual checkout waits up to 7 days, and 0.2.2 kept it in memory all that time, counted against a shard's limit
of 100,000 open checkouts. At 1.2 million holds a default cluster refused every checkout and refund until holds ended.

**Why not just raise the limit.** Three things walked every open saga on the shard's event loop. We measured them on one
`Orchestrator` with 1.67 million four-leg holds, which is a shard's share of 20 million. Times are thread CPU, from one run on a busy machine.

| | In memory, packed, as in 0.2.2 | Parked |
| --- | --- | --- |
| The checkpoint's image | 283 MB, written in 286 ms | 25 KB, in 6 ms when cold |
| The search for overdue checkouts, once a second | 234 ms | 0.3 ms |
| A new leader's search for open calls | 1,221 ms | 0.1 ms |
| History | none | 179 bytes a hold, the deadline index included |

A node has twelve such shards, so the images alone would be 3.4 GB in a heap of 2.2 GB.

**Choice.** An idle hold is a record in the history under its own id, like a final checkout, but of a kind that events and
reconciliation pass over. Reads, repeats of its submit, backups, copies to a new replica and repairs then need no new code. Any change puts
it back in memory, and it is parked again if it is left idle, as often as needed. It is parked at once rather than after a quiet
spell, which would need a timer and would leave memory growing with the rate.

**The deadline index.** Only the last row was built; the others were ruled out by reasoning.

| Option | Against it |
| --- | --- |
| A second RocksDB keyspace, ordered by deadline | The index lags the log and differs between replicas, so `apply` couldn't use it. It would need deletes, and its own rebuild |
| A cursor over the history, since deadlines nearly follow its order | It reads a week of all other records again. A hold that is authorized late, or parked twice, is out of order |
| Pages of pages, for strictly constant memory | With deadlines in mixed order, a page is loaded and spilled again for nearly every entry |
| **Sorted pages of 1,024 in the history, with one cursor each in memory** | Memory is not quite constant: about 70 bytes for each 1,024 parkings of the last week, or 1.4 MB for 20 million |

Entries are never removed early. When a captured hold's entry falls due, it costs each replica a look-up and two reads, and is
dropped. A bitmap of live entries would save that, but would put a bit for each hold back into every checkpoint.

**Expiry has two steps.** `WakeDue` takes entries from the index and puts their holds in memory, in one command. The leader then
expires them like any overdue checkout. The cheaper way, where the leader reads the index, proposes the expiries and then
moves a mark, loses a hold for good whenever an expiry does nothing: a clock has stepped back, or a restored cluster must first look the hold up.

A leader wakes 64 entries at a time, and stops while 1,000 are waiting for their voids. Since a void can then come minutes after the deadline, a
capture that arrives in between expires its hold first.

**Checks.** The simulation's `holds` and `old-holds` suites switch the nodes off for a week, and let the holds end under faults.
The runs on real processes follow.

**What missed.** The aim was a sale within 10% of its usual CPU beside the holds, and the one paired run gave 12%, nearly all of it on the
lanes. No code on a checkout's path depends on the number of holds but the look-up of its id, so we suspect [the larger index](index-memory.md),
which as many final checkouts would cause too. It wasn't profiled. An unpaired comparison, minutes apart, gave 0.89 against 1.71 cores
and means nothing: a starved node commits in larger batches and uses less.

An earlier `expiry` run, of 766,000 holds, shared its cores with the other drill. It voided them all, but accepted only 98.5% in one window, with the
generator itself 5 s behind.

The planted bug `capture-after-expiry` at first went unseen, because a thousand holds were voided before any capture came. The scenario now holds voids up for a few seconds.

## The first sizes, on one crowded machine

Three default nodes of three cores each, one run a row, on a 32-core virtual machine that other work kept overloaded. Trust
the sizes more than the times. `HOLDS=20000000 CORES=3 scripts/drill.sh holds 6000` was stopped at 16.5 million for lack of time,
so 20 million has not been run. Its last steps were then run one by one, and only the first 7.6 million holds were audited.

| Open holds, millions | 0 | 4.5 | 7.6 | 12.4 | 16.5 |
| --- | --- | --- | --- | --- | --- |
| A node's live heap, MiB | 118 | 144 | 145 | 143 | 146 |
| Resident, MiB | 2,547 | 2,699 | 2,750 | 2,774 | 2,786 |
| On disk, MiB | 352 | 1,264 | 1,883 | 2,837 | 3,678 |

| Run | Result |
| --- | --- |
| A node is killed beside 16.5 million holds, in `sale.json` at 6,000 | The slowest write took 1.4 s. 100% accepted, and a clean audit |
| `sale.json` at 4,000 beside them, and at the same time on an empty cluster that shared its cores | 1.22 cores a node against 1.09, or 12% more |
| `HOLDS=1000000 FILL_RATE=15000 CORES=3 RAMP_S=10 WARM_S=10 HOLD_S=45 WINDOW_S=10 scripts/drill.sh expiry 2000` | 1.03 million holds that ended together were voided in under 3 minutes. 99.3% of the sale was accepted in the worst ten seconds, with a clean audit |

The later run on separate machines (673b1aa; see below) reached 20.8 million, and the sale cost 4% more CPU, not 12%.
Both are single runs, and at 10,000 a second much of the CPU is small batches, which hides some of the look-ups' cost. Resident memory rose by 335 MiB there,
against 239 here. The heap is fixed in size, so that is native memory; we didn't break it down.

## On separate machines

Three default nodes on separate virtual machines of 8 cores, one run. `./tpay load` placed 20.8 million holds at 17,500 a second,
in six parts with a clean audit each, and played `sale.json` at 10,000 before and after. `HOLDS=20000000 scripts/drill.sh holds 6000` takes the same steps on one machine.

| | No holds | 20.8 million holds |
| --- | --- | --- |
| The sale's CPU, cores on all three nodes | 8.85 | 9.18, or 4% more |
| The sale's added time, p50 / p99 in ms | 69 / 115 | 82 / 150 |
| Resident memory of the largest node, MiB | 2,837 | 3,172 |
| On each node's disk, MiB | | 5,670 |

A node that was then killed under the sale held writes up for 1.5 s, and 181 were refused and sent again. All were accepted, the audit was clean, and the
node was ready 11 s after its start.
