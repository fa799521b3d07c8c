# refused-run-pays-later

**Found by** a model-run test of leads from reading the code.

**How it showed.** `payout-run start` exited 1 with `too_many_open`. The open runs were canceled, a frozen node woke with the first copy, and the run paid.

**Cause, fix, cost and test** are those of [refused-refund-goes-out-later](refused-refund-goes-out-later.md).
