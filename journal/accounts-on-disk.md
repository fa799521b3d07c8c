# Sellers' accounts beyond memory

In 0.2.2 every account was a row in the heap, about 170 bytes with an id as long as a UUID, and about 60 bytes of every
image. On default nodes `verify` killed all three at 6 million accounts, since it rebuilt every shard's rows at once beside
three images of each. `backup` ran out of memory at 8 million, and at 9.6 million a node died at each start.

The plan was to stream those two commands. Arithmetic ruled that out as the whole cure: 10 million rows are 1.7 GB of a
2.2 GB heap, and each checkpoint would still write its share of 600 MB on an event loop. Only the last option below was built.

| Option | Verdict |
| --- | --- |
| Rows packed as in the image | About 680 MB, a decode in every posting, and the images stay |
| Rows outside the heap | A node grows by over 1 GB, and checkpoints, state copies and backups would all have to stream |
| A cache of the recently used, written back | Best if the busy sellers came late, but eviction must be the same on every replica, and every posting pays for tracking use |
| **The first 1.5 million in memory, the rest written through to the history** | Chosen. Images are bounded, so checkpoints, copies, backups and restarts needed no change |

The limit is above the 1.2 million accounts that the sale can open, so its postings do what they did. A posting to a
later account costs a look-up in the index, and a record with a key. If most traffic goes to such accounts, the cache is the next step.

Payout runs go through the accounts by number, so the names are kept in pages of 256. A record for each number would have
doubled the index. A shard that comes from 0.2.2 with too many rows moves one page out with each posting; moving them all
in the entry that raises its level would stall the shard for seconds.

`verify` needs every account's running totals. A sum of hashes of the states before and after each posting would need no memory,
but could only be compared with a walk of the index, which moves on under load. So it takes as many passes as a tenth of the heap
requires, each for a part of the sellers, and a node checks one shard at a time.

## Measured

Three default nodes limited to four lanes each, so 12 ledger shards, on a machine that other work kept overloaded. One run:
200,000 checkouts of 50 new sellers each. Small checkouts, about 90 a second, ran beside the first three rows, and all 11,080 completed.

| With 10 million accounts | Result |
| --- | --- |
| `verify` and `backup` at once | Passed in 86 s; 2.6 GB in 82 s |
| A node killed and started | Ready in 7 s |
| A node wiped and started | Ready in 22 s |
| All three killed and started | Ready in 9 s, and `verify` passed again |
| `restore` | 45 s |

About 450 to 560 MB of a node's heap were live. The images are large enough to take whole regions of the old generation, which
the fixed young one leaves at 950 MB, so each node made up to two full collections. On the one we looked at they took 81 to 118 ms.
