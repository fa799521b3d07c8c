# run-at-slow-bank-shuts-single-payouts-out

**Found by** a model-run test. It is **open**, and no fix has been tried. 0.5.0 doesn't have it.

**How it shows.** A bank keeps payouts pending, and one answer in ten takes 6 s. While a run started its payouts, 48 of 50 single payouts got 429. No money moves wrongly.

**Cause,** by reading. Both count the same lane's open calls. The run may have 30 on a node, and a single payout only the node's part of [the first 33](burst-of-refunds-ends-late.md). Pending payouts show no pace, so that never grows.

**Left to try.** Leave a run's calls out of what a single payout counts, or take an answer of `pending` for pace.

**Test.** `InsistentBurstTest.singlePayoutsKeepAShareBesideARunAtSuchABank` is expected to fail.
