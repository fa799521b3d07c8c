# run-at-slow-bank-shuts-single-payouts-out

**Found by** a model-run test. **Fixed.** 0.5.0 didn't have it.

**How it shows.** A bank keeps payouts pending, and one answer in ten takes 6 s. While a run started its payouts, 48 of 50 single payouts got 429. No money moves wrongly.

**Cause.** Both count the same lane's open calls. The run may have 30 on a node, and a single payout only the node's part of [the first 33](burst-of-refunds-ends-late.md). Pending payouts show no pace, so that never grows.

**Fix.** Runs have [a lane of their own](../fair-lanes.md), and an answer of `pending` shows a pace there. The counts that nodes exchange keep their form,
so the lane needs no feature level. On real processes all 50 single payouts were then accepted.

**Test.** `InsistentBurstTest.singlePayoutsKeepAShareBesideARunAtSuchABank`.
