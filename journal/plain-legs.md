# Deferred legs without keys

## The problem

[A deferred leg](short-records.md) had three keys: on its sale, on its release and on its event. They were 6.4 of a real order's 7.5. Each key is 18 bytes of index and 2 of
filter for ever, so 300 million checkouts needed 4.5 GB of filters on each replica. Every replica also made five look-ups a leg while it applied, and one in
fifty of those reads a page of the index in vain. A list of a busy seller's pending funds read every sale that was ever deferred: 308 pages in 35 s, to find none.

## Options

Only the bold rows were built. The others were ruled out by reasoning.

| To | Option | Why it lost or won |
| --- | --- | --- |
| Find a sale | Keep its key until the release | Funds are pending for weeks, so a sale's keys are all there when it matters. The index would also need deletions |
| | The checkout stores the position that the ledger answers with | Bytes in every checkout, an answer that must be repeatable, and a wrong position after a loss |
| | The entry carries the leg's amount and time, and the ledger believes it | A ledger that had lost the sale would draw on funds that it lacks |
| | Search the seller's entries by time | Up to 128 cold reads inside `apply`, and no bound |
| | **Pages by the time at which the checkout was placed** | The checkout has that time already. It only says where to look, and the sale's record decides |
| Know that a leg is released | **Release strictly by time and position, and keep the last one** | No record. A numbered mark for each batch leads to the release's entry |
| Know at its time that a leg has changed | Look its key up | A look-up for every leg, for the one in a hundred that changes |
| | **Queue it a second time** | The strict order brings both copies up together |
| Know that a chargeback came before a sale | Look the checkout's trail up | Built first (795d20f0). It was 16% of the ledger's time in the benchmark below |
| | **That entry bars its page** | The few other sales of that quarter second get keys |
| Record an event once | A mark by the ledger's position | A ledger that has lost data uses its positions again, and would lose events |
| | **A mark by its time, and a set of the later releases** | The set holds what is under way |
| End a seller's list | Each sale stores the latest due time before it | A word in every row, and one leg that waits for a call spoils it |
| | **Count the pending legs in cohorts of 4,096, and stop at the oldest; also stop once a page adds up to the balance** | Nothing stored for a leg |

A leg falls back to keys if its sale comes over 15 s after its checkout was placed, as most manual captures do. It then has two. A refund or a release by call gives a plain leg one.

## Figures

| | Before | After |
| --- | --- | --- |
| Keys for a checkout of `sale-real.json` | 7.4 | 1.37 |
| History for it, bytes, before compression | 960 | 955 |
| The ledger's CPU to sell and release one leg, µs | 9.0, 13.1 and 8.5 | 4.8, 7.6 and 5.6 |
| Its index for one leg, bytes | 36.1 | 0.6 |

The first two rows are from one audited run of 112,000 checkouts at 2,000 a second, against the figures of [the last change](short-records.md). At that rate the pages and marks are 0.13 of the keys,
and they don't grow with the rate. The last two are `JournalCostBenchmark FOLDER 6 V0_6` and `V0_7`, side by side on a busy machine, and still with the trail's look-up.

The whole cluster was measured with 795d20f0 and its parent in turn, on `sale-real.json`, three nodes of two cores, `--cold`, and a shared machine:

| | Before | After |
| --- | --- | --- |
| Capacity by `--ramp`, one run each | 14,083 | 17,550 |
| Added p99 at 8,000 a second, ms | 171 and 165 | 133 and 94 |
| CPU at that rate, µs a checkout | 803 and 796 | 801 and 760 |

**The bytes didn't fall.** Only the index did, by about 110 bytes a checkout. We had meant a release to point to its sale in place of naming it, which saves 16 bytes that no compression can. But the export, `verify` and the
courier read the history in order, and each would then have made a cold read for every release.

## Costs

- Reading a leg's funds asks the checkout's shard first, for its time. It now gets 503 while that shard is down.
- The open pages are about four bytes of the ledger's image for each sale of the last 15 s.
- After an accepted loss of a ledger shard's data, a leg that is released again has a second event, with the same id.
- One leg that nobody releases holds the oldest cohort. A list of more than one page then reads that seller's sales back to it.

## `verify`

`FundsCheck` took 300 bytes for a pending leg, and read the history again for every 770,000. Halving its map stopped the event loop for long enough to change the leader.
No sum in constant memory can show that no leg's amount has gone wrong, unless the legs that are still pending are listed. So it still keeps each leg, but in a slot of 12 bytes, in 1,024 small tables.
One pass holds about 12 million legs of a shard with the default heap, and each further 12 million take one more. Both checks now run on the background thread.

With 10 million legs pending on one shard, `verify` read each of three replicas once, and passed after 265 s. That was one run, on a machine with five times as many busy threads as CPUs.
**The leader still changed once, 5 s after the start,** and came back 7 s later. An earlier run, beside a sale that overloaded the shard, had such a change too. Neither had any later one. We suspect the 25 MB image that a replica writes on its
event loop when the check begins, which grows with the accounts and not with the legs. We didn't confirm that, or repeat the run on a quiet machine.

**That guess was wrong, and the change didn't come again.** With the same 600,000 sellers, the image took about 0.1 s of the leader's event loop, and no read of a balance waited over 120 ms. Ten million legs then passed in 161 s, in one pass
and under one leader, on a machine with four to five times as many busy threads as CPUs. Five more starts kept their leader too: two idle ones, one with all nodes and four busy loops on one CPU, one beside a sale, and one with the earlier heap's flags.
Nothing was changed for this. A node that fails a health check gives its leaders up after 2 s and takes them back after 5 s or more, and `slow_disk` did fail twice in these runs, for under a second. That fits the first run, whose logs weren't kept.

The same 10 million legs then fell due at one time, and were released within 165 s, which is 61,000 a second. Release 0.6.0 did 23,000 on another day. A leader now takes a step every 5 ms once it is a second behind, in place of 20.

## Checks

`PlainLegsTest` gives a ledger of this level and one of the level before the same random commands, and compares every answer. The suite `pending` finds the planted bugs `change-not-queued`,
`page-of-sales-lost`, `refund-lacks-its-time`, `plain-after-chargeback` and `releases-forgotten-early`.
