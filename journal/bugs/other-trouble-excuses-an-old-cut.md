# other-trouble-excuses-an-old-cut

**Found by** a model's reading of the code, and shown in the simulation. **Fixed, and never released.**

**How it showed.** Payments went on although the last cut was far over 5 s old, and the store was well.

**Cause.** A leader [doesn't refuse while the store is in trouble](trailing-archive-loses-more.md), and took too much for that.

| It passed for trouble | Now |
| --- | --- |
| A call to the second store, or a delete, that keeps failing | Neither holds a cut up, so neither counts |
| Any trouble since the last cut, however long ago | It counts for 15 s, in which the cuts can catch up |
| Trouble that only this node has | It stops counting once the node is impaired, which takes about 5 s |

**A wrong guess.** A model-run test saw `lag_ms` reach 22 s while only the directory's leader lacked the store, and we took that for the age of the cut. It was how long that node had been without the store.
The node hands its shards over, and on real processes the newest cut in the bucket was never 5 s old. The last row needs a node that can't hand over.

**Cost.** If the cuts need over 15 s to catch up after a long outage, new payments get 429 for the rest.

**Test.** `TrailingExcuseTest`.
