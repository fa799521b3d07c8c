# Sorted runs of hashes in place of RocksDB

**Problem.** The index took 13.6 us of a checkout's 263 in a profile of 0.4.0, and that was with ids that count up. With UUIDs a look-up [grew to 18 us](index-memory.md) at 96 million ids. Nearly every look-up is for a new id,
and every replica makes it. The simulation also had to replace RocksDB by a map, so nothing tested the real index under power cuts.

**The roofline.** A look-up must miss the processor's cache once for each structure that it asks, at about 0.2 us. An addition writes 18 bytes, a few times over.

## The options

`IndexBenchmark` fills four histories with UUIDs, on tmpfs. Times are the whole process's CPU for one id, with merges and the history's own append or read. The three ran side by side for up to 175 s, once, on a machine that other work
made about half as fast as usual. The last two rows are from a longer run on shared CPUs.

| Index | Million ids | us to miss | To add | To find an old id | MiB outside the page cache, with a heap of 300 |
| --- | --- | --- | --- | --- | --- |
| RocksDB as in 0.4.0 | 12 | 8.4 | 2.6 | 31 | 491 |
| RocksDB, tuned | 12 | 3.6 | 3.4 | 28 | 460 |
| | 24 | 5.2 | 3.9 | 27 | 488, and growing |
| **Runs of hashes** (bee81d4c) | 12 | 0.5 | 0.9 | 7 | 347 |
| | 24 | 0.7 | 1.0 | 7 | 348 |
| | 48 | 0.9 | 0.9 | 8 | 349 |
| | 120 | 1.1 | 1.0 | 7 | 358 |
| | 240 | 1.4 | 1.0 | 8 | 361 |

The tuned RocksDB had whole filters of 16 bits a key outside its cache, a hash index in its blocks, a vector for its memtable, and a flush after each checkpoint. Building the new index from a history took 0.75 us an id.

| Not built | Because |
| --- | --- |
| One hash table on disk | Each addition dirties a random page, and a torn page loses old ids |
| Filters on the heap, within a budget | Beyond the budget each look-up costs a system call for each large run, and reads the same page cache |
| Hashes of 128 bits, taken for the keys | A collision would be a wrong answer, however rare, and nothing could test it |

## The design

- **A hash only says where to look.** The record's own key decides. So merges keep every entry, since they can't tell a key's older entry from another key's without reading the history.
- **A new id reads no record.** At 64 bits, a shard with a billion keys and 10,000 new ones a second would read one in vain every three weeks. That would have mattered if [evicted history](tiering.md) had taken its keys along.
  A position needs only 48 bits, so an entry has 16 more of hash for free.
- **Each line of the filter has its own checksum,** which every look-up checks. A flipped bit there would make an old id look new, and charge it again. The line also says on which page its entries start, so no table of pages is kept in memory.
- **The names of the files are the manifest.** A run gets its name once it is synced. A missing one leaves a gap, and all after the gap is read from the history again.
- **Merges go a step a tick** on the shard's worker, and a short one overtakes a long one. Otherwise the history's writes would wait, or runs would pile up.
- The hash's seed is the history's id, which all replicas share. So a move could copy runs, where today it builds them.

The simulation now runs this index in every suite. `colliding-ids` gives all keys 32 hashes between them.

**Cost.** The filters take 2 bytes a key. They were first mapped, so a page that had left the cache stalled its reactor: with a tenth of them out, a cluster refused 70% of a sale.
Advising random access only moved that cliff (92% accepted, and falling). Locking the mapping fails at the usual limit of 8 MiB, and would need a setting on every host.
So `FilterMemory` copies them outside the heap, which the kernel can't drop without swap, and maps only those beyond half of the spare memory. A false positive still reads one page. An upgrade reads each history once, to build its index.

## In the sale

Microseconds for an accepted checkout on three one-core nodes, one run each. Other stages changed between these commits, and the machine's speed varied.

| Build | Workload and rate | Index | History reads and writes, with checkpoints | All stages | The time that the CPUs waited for the host |
| --- | --- | --- | --- | --- | --- |
| Runs of hashes (5b038016) | `sale.json`, 8,000 | 6.0 | 12.6 | 329 | 7.3 s |
| With the three changes below (6a903c7a) | | 3.4 | 9.0 | 322 | 3.0 s |
| 5b038016 | `sale-real.json`, 4,000 | 22.3 | 32.8 | 663 | 1.7 s |
| 6a903c7a | | 16.0 | 19.7 | 648 | 3.7 s |

| Change | Its own methods, before and after |
| --- | --- |
| The hash takes eight bytes a step, and not a character | 5.2 and 1.9 us on real orders |
| The table of recent keys is in the order of its hashes, so a checkpoint needn't sort it | 3.0 and about 1 us on real orders |
| The history's end stays in memory as far back as it is read, in buffers that are used again. Reads that follow each other share a system call. The keys before a checkpoint stay for one more MiB | The whole gain in the history's column, and an estimated 1 us of the index's |

**A wrong guess.** We dropped the last stretch's keys from memory as soon as their run was written, to save new ids a cache miss. But clients read what has just ended, and those reads became a fifth of the index's time.

**What is left** is mostly cache misses: 5 us on real orders in the table of recent keys alone. Only looking up a whole batch's keys at once would overlap them.
