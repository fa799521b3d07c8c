# Auditing every checkout at 100,000 a second

All figures are from a shared, busy 32-core virtual machine, with the generator on 8 cores and a throwaway stand-in
node, which answers at once, on 8 others.

## The problem

The usual way to check a history is to keep every request and answer and search them afterwards. At kilobytes a
checkout, a 15-minute sale of 25 million needs hundreds of gigabytes, and following each checkout until it is final
adds a request to the very load being measured. Sampling the audit would miss the one double capture in a million,
which is what it is for.

## What was chosen

**Fold, don't keep.** Each check is restated so that it needs a fixed number of bytes a checkout.

| Check | Instead of keeping | It keeps |
| --- | --- | --- |
| Status never moves backward | every answer | the furthest status and version. A request carries what was known when it left, and its answer is compared with that |
| Money moves once, clearing matches | every operation and entry | for each leg, counts and a 32-bit hash of the gateway's id. The gateway's record streams past first, then the journal |
| Balance reads | every posting, by account and time | for each account that was read, two step functions over the times of its reads. A posting is added at one step |
| Entry ids are unique | the ids | 64-bit hashes. Among 100 million, a false alarm has a chance of about 3 in 10,000 |

By the sizes of the arrays that is about 120 bytes a checkout and 33 a leg: 6.3 GB for 25 million four-leg checkouts.
With 2 million checkouts and 8.2 million entries, the heap held 783 MB at the end of the audit. The price is that a
finding gives an id and counts, not the requests that led to it. Only this design was built.

**Carts are drawn before the run.** Drawing a cart again from its number would save 8 bytes a leg, but the journal
comes in seller order, so each entry would redraw a whole cart. Drawing 2 million took 0.6 s.

**Completion times come from the records.** A node's `finished_at` alone would let the product mark its own work, so the
time used is the latest of it, the last entry, the last gateway operation and the last read that found the checkout
open. A 1% sample is followed with `?wait=`, and the report gives the gap between the two.

**Parts didn't talk,** until they came to [share the audit](shared-audit.md). Each audited its own checkouts and read the whole journal. That needs no
coordinator, and costs N reads of the journal and a weaker lower bound on balance reads. Totals are compared only when
the journal is the same before and after reading them, since another part may still be writing.

## A wrong guess: the collector with the shortest pauses

ZGC looked right for a process whose pauses count as the cluster's latency. Its pauses were under 0.1 ms, yet for
seconds at a time the generator managed 44,000 checkouts a second with every thread busy. The profile showed plain
allocation sites, and the collector's log showed the heap growing to 14 GB with 0.5 GB live. The likely cause is the
first touch of fresh pages, which is slow on this virtual machine: keeping the heap small removed the effect under
either collector.

| `peer.json` at 100,000 a second, `-Xmx15g` | Generator's lag, p99 | Ids read again a second | Audit of 8.2 million entries |
| --- | --- | --- | --- |
| ZGC as it comes (launcher at 32d86a8), under a profiler | 3,197 ms | 140,000 | 34 s |
| ZGC, a minor collection every 0.5 s | 2.7 ms | 650,000 | 21 s |
| G1, 400 MB young generation, huge pages (00be5d8) | 1.1 ms | 660,000 | 16 s |

The last two rows also have thread-local JSON buffers (f98d6d4); the shared pool was 3% of the first row's samples. We
chose G1, since the record is in primitive arrays, which a young collection never scans.

That held only for `peer.json`. Under the sale, G1 paused the generator for 20 to 37 ms each second, which
[counted against the nodes](stalls.md). So it runs on ZGC after all, with a collection every second to keep it on the same pages.

Under G1, against the stand-in, `peer.json` at 100,000 took 1.9 cores. `sale.json` at 50,000, with status reads and duplicates only, took 2.5, and 10 s to audit 4.1 million entries.

## Showing that it can fail

`AuditTest` builds a clean record, spoils it in one way for each test, and expects exactly the promises that this
breaks. Among them are a double capture, a lost checkout and an unbalanced entry. `TrafficTest` does the same over
sockets for a node that forgets checkouts or accepts a reused id.

## A false alarm: payouts that seemed 97 s late

A brownout with node faults at 25,000 a second broke `in_time` for a payout and a refund. The audit was wrong. Their submits had
got a 504 and then refusals, so the generator never saw them and stopped asking. They had no `finished_at`, so the
first sight of them, in the final sweep, was taken for their finish. They now have one, which is held against their last entry and their
gateway operation as a checkout's is, and the generator goes on asking for a resource that is in doubt. The same runs
reported calls still under way at the gateway: those were reads of the settlement feed, which never stop.
