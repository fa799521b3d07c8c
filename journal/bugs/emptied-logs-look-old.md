# emptied-logs-look-old

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** One node of three lagged, and the other two had their logs and summaries cut to no bytes, or zeroed. All got ready with no word of damage, and 40 of 90 confirmed checkouts got 404.

**Cause, fix, cost and test** are those of [folders-without-logs-look-old](folders-without-logs-look-old.md), whose first fix noticed only folders that were gone.
