# What a checkout costs behind its commit

**Problem.** On three machines the product took 290 us a checkout and [the floor](floor.md) 94. Nearly half of that came after
the commit: applying on three replicas, the index, the history, reconciliation and the outbox.

**Method.** async-profiler on three nodes of two reactors, for 25 s of a steady sale at 10,000 a second. Figures are us for
each accepted checkout, over all nodes. The 32-core machine was crowded, with a load average of 35 to 110, and has no
counter of instructions. Rounds clock themselves, so the cost of sockets, syncs and consensus *falls* as the crowd grows: the floor
took 85, 227 and 251 us in three runs. So totals compare only between clusters that ran at the same time, and a part is best
read against its neighbours in the same run. Each figure is one run.

## Beside the floor

These three ran in turn. *Before* is 479015a. *After* is dd8ba42, which also has this release's new features and the search index. Samples
go to a part by their stack, and the floor's parts are less sharply divided.

| Part | Floor | Before | After | What the extra buys |
| --- | --- | --- | --- | --- |
| Followers applying | 0 | 43 | 28 | A new leader with nothing to replay, and three copies of the history |
| Leaders applying | 12 | 24 | 28 | A saga that can be saved and resumed, and a journal with a hash chain and statements. The floor changes objects in place |
| The index | 0 | 24 | 13 | An id is never charged twice, however old, with memory that doesn't grow. The floor has a `HashMap` |
| History and checkpoints | 0 | 13 | 13 | A restart, a log that can be trimmed, and reads of finished checkouts |
| Reconciliation and search | 0 | 10 | 11 | Every capture is matched with the gateway's feed |
| The outbox | 6 | 11 | 10 | Entries that are posted once across crashes, and the early `completed` |
| Collection | 8 | 5 | 4 | |
| **Behind the commit** | **26** | **130** | **107** | |
| Gateway calls | 26 | 57 | 62 | Timeouts, retries, admission, and a check that each answer is for its call |
| Requests | 13 | 65 | 77 | Keys, validation, admission and the full answer |
| Reads on the leader | 13 | 5 | 6 | |
| Consensus and routing | 7 | 54 | 74 | Elections, moves and resends, for 24 groups where the floor has three logs |
| Sockets | 85 | 40 | 79 | These two follow the number of rounds, and so the crowd |
| The log | 52 | 30 | 42 | |
| The compiler, and the rest | 31 | 31 | 32 | |
| **All** | **251** | **410** | **477** | |

The last column's total is the higher, as in the other pair of runs in turn (375 and 436). To see whether the new code causes
that, both ran at the same time, at 4,000 a second with six shards of each kind. The parts before the commit then came out alike:

| Side by side | Followers | Leaders | Index | Outbox | Gateway, requests, consensus, sockets | All |
| --- | --- | --- | --- | --- | --- | --- |
| `--rtt 6`, before | 52 | 26 | 24 | 13 | 560 | 859 |
| After | 28 | 29 | 11 | 10 | 558 | 809 |
| Loopback, before | 67 | 37 | 26 | 16 | 661 | 1,047 |
| After | 31 | 46 | 22 | 15 | 663 | 1,012 |

So the changes save 35 to 50 us here. **That doesn't reach twice the floor**: what is left behind the commit is by itself as much as the
floor takes on three machines. A leader's applying got dearer. It has the new features and now encodes the outbox's entries, and
followers may have kept that code warm for it. Those causes weren't timed apart.

## What each change gained

The cost is mostly cache misses, not instructions. A follower applied a checkout in 14 us, where [a loop on one thread](commands-in-the-log.md)
takes 6.5. So most of these changes put like work together.

| Change | Part, before and after | Saves, us |
| --- | --- | --- |
| Followers apply 128 KB of commands at a time, or every half second (e3e8d38) | Followers, 47 to 27, while leaders went from 25 to 30 | 15 to 20 |
| The index takes its keys from memory, in a radix sort, where it read the history again (c0c4123) | Adding keys, 11.3 to 4.8 | 6 |
| The last stretch's keys stay in memory until the next checkpoint (part of 58c4720) | Searching the index, 14.1 to 9.1 | 5 |
| A round's writes are screened together (01aa426) | On one node of three in one run: 2.8, against 4.0 and 4.2 | 4 |
| A batch's account rows are fetched together (a57bea7) | Ledgers applying, 22.2 to 18.9 | 3 |
| A checkout that waits for the ledger keeps its steps as bytes (89d7f62) | Left out on one node of three: 12.2, against 11.3 and 11.7 | 2 |
| So do its outbox entries (89d7f62) | The outbox, 10.1 and 10.5 to 8.2 | 2 |

The last two leave about 15 objects of 80 for a checkout of four legs, counted from the code. That should shorten pauses when the
ledger is behind, but pauses here varied too much to show it.

## What failed

- **A copy of the history's last seconds in memory** (58c4720, removed in e72659b). It saved about 2 us of the 6 that status reads
  spend in `pread`, for up to 4 MB a shard and a ring to size.
- **The first lazy follower went on after damage.** The simulation looked at a replica twice, and the second look applied later
  batches to a half-applied one (`damaged-histories`, seed 49). Damage now drops what waits.
- **Entries as bytes were decoded again**, twice for each, by the test of ownership that splits brought in at the same time. That cost
  4 us until dd8ba42.
- **Wrong guess: long pauses came from what survives.** Here, pauses of 70 to 100 ms were mostly the kernel's time, on the first touch of old
  regions. `bench` doesn't touch the heap at start unless it has `--server-cpus`. With a touched heap they were 10 to 60 ms in one run, and up to 250 in
  a more crowded one. A real node touches its heap, so this doesn't explain the 50 to 70 ms on separate machines.

## Not built

| Idea | Why not |
| --- | --- |
| Followers that store the leader's results | Its prototype took 4 us against 6.5 when warm, which is 5 us for two followers, and 3.6 times the log's bytes. Being warm was the larger part |
| A filter of all ids in front of RocksDB | It could save the 5 to 8 us of searching, but only until a fixed size is full, which is under an hour of a sale |
| An index of our own, as sorted runs of hashes | At most 13 us, for merges, checksums and a rebuild at the upgrade that RocksDB now spares us |
| Ledger entries posted without objects | Decoding them and encoding them again is 4 us, and each rule would need a second form |
