# The indexes' memory

RocksDB has since been [replaced](key-index.md).

**Problem.** A node's resident memory grew by 12 MiB a minute at 25,000 checkouts a second. We blamed the indexes'
filters, which RocksDB keeps outside its cache by default.

**Method.** `IndexBenchmark` fills 12 indexes as a sale would, and looks up new ids. It ran with
`MALLOC_ARENA_MAX=4 -Xms200m -Xmx200m -XX:+AlwaysPreTouch`, on tmpfs, on 8 shared and busy cores, once each. The load
generator's ids count up, so most tables are skipped by their range. Random ids, such as UUIDs, ask every filter.

| Million ids | 12 | 24 | 48 | 72 | 96 |
| --- | --- | --- | --- | --- | --- |
| Filters outside the cache (258d462), counted ids: MiB | 401 | 432 | 478 | 515 | 560 |
| us a look-up | 1.0 | 1.2 | 1.2 | 2.8 | 1.9 |
| Random ids: MiB | 454 | 473 | 511 | 545 | 587 |
| us a look-up | 2.0 | 3.2 | 3.3 | 3.9 | 4.7 |
| **In pieces, in a cache of 64 MiB** (28becf2), counted ids: MiB | 404 | 452 | 475 | 479 | 480 |
| us a look-up | 2.1 | 1.9 | 1.7 | 3.4 | 2.6 |
| Random ids: MiB | 480 | 516 | 536 | 541 | 541 |
| us a look-up | 3.6 | 5.6 | 8.0 | 12.1 | 17.9 |

**Choice.** The cache. Memory is flat from about 48 million ids, where it used to grow by 1.6 to 1.9 bytes an id for ever.
The price is about 1 us a look-up with counted ids. With random ids it is 2 us at first, and 8 to 13 us once the filters
outgrow the cache; more if the page cache has dropped them too, since a lane then waits for the disk. A larger cache would only put that off.

**What failed.** The first version would have crippled an upgraded node. A table of 0.1.0 has its filter in one piece,
larger than one of the cache's 64 parts, so each look-up read it again: 120 MB for 100 look-ups. Such filters are now pinned until compaction rewrites them.

**Wrong guess.** The filters explain only about 3 of the 12 MiB a minute. The rest wasn't measured. Two likely causes are
bounded: the ledger shards' write buffers, which take many minutes to reach their 8 MiB each, and heap pages that
are touched for the first time. So a run of 15 minutes will still show growth.
