# lasting-cut-passes-for-the-end

**Found by** a model's reading of [how the feed's end is confirmed](../feed-parser.md#confirming-the-end).

**How it showed.** In the simulation, an adapter served only the header for 20 s. Nodes took that for a feed that was read to its end, and opened breaks for sales whose rows it withheld. In a unit test, two pages in a row that were cut between rows passed for the end.

**Cause.** The end rested on two answers, and a fault that lasts spoils both. A feed whose first row had gone counted as a new and empty one.

**Fix.** The end also needs a request for one later row alone to find none. A cap on a page's bytes or time can't cut that answer short. It counts only if the gateway gives the last row that was read, both before and after it. With only the later of those, 2 of 64 seeds failed, as would be expected of outages that end between the two requests.
A feed that has had rows counts as empty only if the gateway has also forgotten the operation of one of them. The reader saves such an id for its successors, since the first row may be a fee, which a read by id needn't show. Both cases show as `feed_unreadable`.

**Withheld rows.** Take an adapter that gives every row up to some `seq`, and withholds the later ones from every request. Each of its answers has the bytes that a true feed of that length would give, so no reader can tell the two apart.
Waiting for a later row would hide a last sale that the gateway has truly lost, for as long as nothing else settles, and refusing sales would keep that row from ever coming.

Only the adapter knows, so since 0.7 it may say: `Tpay-Watermark` is the time up to which its feed is whole. The feed's end then counts for as much earlier as that is behind the answer's `Date`, so no two machines' clocks are compared.
It is optional, since some providers can't give one. That is why the probes stay. At an adapter without it, withheld rows open breaks, which close by themselves when the rows arrive. `WithheldFeedTest` and the suite `withheld-feed-reconcile` show it.

**Cost.** Two more small requests for each poll, and now and then a third. Under a rate limit, new reads wait for a request that was refused, or they would take its turn each time.
Our first fix never believed such a feed. A backup that was restored beside a new simulator then never resumed, which `ReleasedBackupTest` showed.

The spell was at first part of `careless-feed-reconcile`. That found a reader which never came back from its longest pause, since each first request after one was cut. Such tries now come in pairs.
Two of 24 seeds still failed. In one, a feed that gives ten rows a second didn't make up for the spell within the suite's minute. In the other, the reader was replaced within a second of first seeing rows, and the next one took the feed for new. That was [a bug of its own](new-reader-takes-emptied-feed-for-new.md).

**Test.** `EmptiedFeedTest`, `FeedReaderTest.pagesThatAreAllCutShowNoEarlyEnd` and `anAdapterThatHasLostItsLastRowsShowsNoEndFromThenOn`, and the suite `emptied-feed-reconcile`, which finds the planted `emptied-feed-is-the-end`. `WithheldFeedTest` has the withheld rows.
