# reversal-check-trusts-clocks

**Found by** 2,000 new seeds of the simulation's suite `faults`: 7300714 and 7301564, on commit 0dbfde5b. It is a fault of a check, not of the product.

**How it showed.** "A reversal that failed in time wasn't made again."

**Cause.** Both reversals failed after their checkouts had ended: at 7,000 ms against 6,818, and at 5,962 ms against a read that showed `compensated` at 5,716. An `under_refunded` break is right for that.
The check compared the failure's `booked_at` with the checkout's `finished_at`, and the leader's clock had gone back between the two.

**Fix.** The check goes by the order of the checkout's events, which is that of its shard's log. That is stricter too: it doesn't excuse a failure in the same millisecond as the end.

**Test.** `ReversalCheckTest`. Both seeds pass on that commit with the new check, which still finds the planted bug `failed-reversal-stays`.
