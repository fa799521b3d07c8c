# restart-waits-for-a-new-reader

**Found by** tracing 15 restarts of all nodes at 7,000 checkouts a second, after an earlier run had taken 26 s. That run's logs are gone, so it is only likely that this was its cause. **Fixed.** No answer was wrong.

**How it showed.** Ten of twelve shards served again, and the other two refused their clients for 20 s more. Three of the 15 restarts went like that, and none of nine after the fix.

**Cause.** The shard that reads the feed for all had ended its own [comparison](all-old-disks-deny-sales.md), and went back to its preferred leader a second later. The last shards hadn't compared yet, and the new reader had no proof of the feed's end.
By then the others sold again, so the feed grew by tens of thousands of rows a second. The probe for its end began 16 rows ahead and doubled, which took 15 requests in a row of 450 ms or more.

**Fix.** For 20 s after a joint start, neither a reader nor a shard that still compares is handed back, unless its leader is impaired. A probe that finds its row now goes on from twice as far as the pages have come meanwhile.

**Wrong guesses.** We blamed the other cluster on the same disk, and then the cold code. Those cost seconds, but not these.

**Test.** `RestartTimeTest.theFeedsReaderIsHandedBackOnlyAfterAWhile` and `FeedEndsTest`.
