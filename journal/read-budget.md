# Readers get a budget

**Problem.** 256 readers of `/v1/journal?limit=10000` failed a fifth of the checkouts of a quiet cluster. Over links of 10 Mbit/s, 16 of them [caused elections](bugs/readers-on-a-slow-link-cause-elections.md).
A page takes about 15 ms to write as JSON, on the reactor that also serves payments, and nothing bounded the number of pages under way.

| Option | Result |
| --- | --- |
| Yield the reactor after every 250 entries, as 0.4 did | It helps with a few readers. It bounds neither their work nor their memory |
| A second connection between nodes for bulk answers | Not built. Both would fill the same queue in a slow link's router |
| A fixed, small piece | Not built. 100 entries are safe at 1 Mbit/s, but would give a reader 700 entries a second from a leader that is 140 ms away |
| A count of reads | Not built. A poll for 100 events would cost as much as a page of 10,000 |
| **A budget in rows, a window that follows the delay, and JSON on a thread of lower priority** | Chosen. [The numbers](#the-numbers) are below |

The window is that of a delay-based transport. It doubles while a full piece takes under 20 ms longer than the quickest, and halves beyond 60 ms. A reader then rests for as long as its piece had queued. It starts again from 40 rows every 30 s, since a minimum that is never forgotten
would be wrong once the leader moves, and one that ages would creep up with the queue that it causes.

**What failed.** `SlowLinkTest` still had elections with the first version. We blamed the single window for all shards, and gave each shard its own. That is right for leaders at different distances, but wasn't the cause:
the budget was made for each connection, and not for each reactor. Bounds of 40 and 120 ms, with no rest, still let a piece take 460 ms on that test's links, and leaders changed. With the present ones, none did in 12 seeds.
One seed of 16 later had an election. The first window was 100 rows, whose own time on the link passed for distance, so pieces still took up to 425 ms. From 40 rows, the slowest of 12 seeds took 285.

Pieces first showed in a page's order, so the same cursor could give different pages. `WaveRead` now hides them.

**Result.** In one run of three nodes on eight CPUs, beside 100 checkouts a second, 256 readers got 2,614 pages and 177 refusals in 20 s. Every checkout was accepted. Their median was 39 ms, against 10 with no readers.

[Timing the other calls](other-calls.md) brought more reads under it.

**Limit.** The budget is that of the node that is asked. Readers at hundreds of nodes still meet at one leader, where only their windows hold them back.

## The numbers

A read reserves its `limit` until it is answered. An entry of the journal counts as one row, and any other item as five.
A read that has to search counts as 5,000 rows: the search of checkouts, a checkout's entries, the lists of sellers, debts and recent checkouts, and a payout run's preview and unpaid sellers.

| What | Limit on a reactor |
| --- | --- |
| Rows that are being read | 20,000. Further reads wait, in the order of their arrival |
| Reads that wait, and for how long | 1,000, and 2 s. Beyond either a read gets 429 |
| Rows of the journal or of events that are on their way between nodes | From 40 to 20,000 (`ReadWindow`). The number halves once they queue for 60 ms, so heartbeats don't wait behind them |
