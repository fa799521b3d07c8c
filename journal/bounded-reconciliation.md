# Reconciliation when rows must wait

**Problem.** A shard's leader keeps unmatched rows and records in memory, and saves its progress in one command. Each side had a cap, and then waited for the other. But both can be full at once, and to avoid that deadlock the rows' cap was simply lifted.
Two model-run tests showed the cost:

- 6,000 orders of 50 legs each waited for one pending capture. Their other 294,000 rows were saved whole after a minute, in [a command of 37 MB](bugs/pending-captures-stop-shard.md).
- With one of two feeds down, that gateway's records stopped the scan, and the other's rows [filled the heap](bugs/one-feed-down-kills-nodes.md).

Reading the code showed a third way. A batch of rows was freed only once the scan had passed the history's end as of its arrival. So a leader that caught up after an outage kept every batch, matched or not.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
| --- | --- |
| Enforce both caps | It deadlocks. The records that would free the rows are behind 20,000 others, whose rows are further on in the feed. Until then no chargeback is read, and payments in doubt lose their witness |
| Save only the rows' places, however old | It shrinks the command a hundredfold, and is now the rule beyond 128 KiB. But memory still follows the backlog: 100,000 open checkouts can have 4.9 million rows |
| A scan for each gateway | It ends only the second case, and decodes the history once for each gateway |
| Move whole rows to the history | A call in doubt would have to read them back, and one seller's rows can outgrow a record |
| **Tick a row off in the history** | A row that agrees with an operation which the shard has made tells nothing more. Only the fact that it came must be kept |

A tick is the row's key and its `seq`, in one record for each checkout. The scan looks for a tick before it looks for a row. The `seq` tells the ticked row, which a new leader may read again, from a duplicate of it.
That makes ticks idempotent, so they needn't commit with the progress. This matters for a shard that 0.4 left with too large a progress: it can tick its way down to one that fits.

Ticks cost log and disk, so rows are ticked only when over 20,000 have waited 5 s, or over 1,000 a minute. A shard that has never ticked a row looks for none. One that has pays a look-up for each checkout from then on.
I found no cheap proof that all ticks are used up, since a split divides them.

Rows that agree with nothing can't be ticked. If they fill the room while the scan is stuck, they are reported without it. A break that comes too early closes by itself.

## The bounds

| What | Bound | Beyond it |
| --- | --- | --- |
| Rows in a leader's memory | 100,000, and 16 MiB of batches | Batches drop their matched rows, rows are ticked off, and no more are fetched meanwhile |
| Records | 20,000 | The scan waits |
| Rows that are saved whole | 128 KiB, or 2 MiB for a feed that was replaced | A new leader reads the feed further back. The new feed waits |
| Saved progress | 4 MiB of rows and a million places | It isn't saved until it fits. Only what 0.4 left can be so large |
| Late facts and ticks that are proposed and not applied | 1,000 rows | The round waits. So it does for fees while the outbox has 4,000 entries |
| The index for calls in doubt | 8 bytes for each packed row | It was a second copy of every row, rebuilt every 10 s |
| One answer with rows | 512 KiB and one chunk, of 2.5 million characters at most | The shard asks again |
| The reader's cache | 160 pages, and 200 MiB | The least recently used page goes |

Below `V0_5` nothing can be ticked. There the rows' cap is still lifted while the scan is stuck and no feed is down, so that memory follows the open checkouts until the upgrade ends.
A leader also keeps a few dozen bytes for each resolved unknown row, and the breaks of failures that name no checkout, to sum the gateways' balances. Those follow an operator's work and not the traffic, and have no cap.

## Figures

These are single runs of three real nodes with one checkout shard.

| Test | 0.4.0 | Now |
| --- | --- | --- |
| 6,000 orders with a pending capture, one node down, and 20 small orders a second | The shard stops | The slowest small order took 176 ms |
| One of two feeds down for 3 million legs, with heaps of 200 MB | The leaders die one after another | The leader's heap stayed under 112 MB after collections. All matched within 80 s of the feed's return, on a crowded machine |

## What went wrong

- A test with 130,000 rows that agree with nothing took 48 s. Each had its checkout of 50 legs decoded again in every round, to see whether it could be ticked. Remembering the answer, and decoding once in a turn, brought that to 22 s.
- The first rule ticked any row that agreed with its saga's latest record. But a restated checkout's record lists nothing to the scan, so a duplicate row would have been ticked and never reported. A row is ticked only against what the scan has yet to list.
- The simulated checkouts were meant to stay open for a random time, which was always 0: `Timeline.between` draws a magnitude, and gives 0 if its least is 0. A planted bug that wasn't found showed the same mistake in another scenario.
