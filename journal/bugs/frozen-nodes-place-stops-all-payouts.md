# frozen-nodes-place-stops-all-payouts

**Found by** a model-run test of a fix. No release had the bug.

**How it showed.** The node whose shard had a run's turn was frozen. Every single payout in that currency got 503 for 8 s.

**Cause.** A place in the payout queue was kept for as long as a reading and a write can take.

**Fix.** Its holder renews it, and it lapses after 1.5 s without that.

**Test.** `GatewayFundsTest.norDoesANodeThatFreezes`.
