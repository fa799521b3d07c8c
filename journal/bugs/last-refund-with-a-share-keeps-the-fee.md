# last-refund-with-a-share-keeps-the-fee

**Found by** a model-run test on real processes.

**How it showed.** After a refund with `"fee": 0`, the last 200 of a leg were refunded with `"platform_share": 1`. The platform kept 317 of the fee.

**Cause.** What had no room in the amount was returned only if no stated field had pushed any more out.

**Fix.** If the fee and tax that are left exceed the amount, all that the refund leaves unstated goes back beside it. If they fit, they give way to a stated share as in any refund.

**Test.** `FundedLegTest`.
