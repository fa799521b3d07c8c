# resumed-cluster-refuses-full-refunds

**Found by** a model-run test on real processes.

**How it showed.** Between `--resume` and `--finish`, a new order's full refund got 503.

**Cause.** Full refunds waited for the finish, although the cluster learns nothing by it.

**Fix.** They wait only for the resume, and are searched for first like any refund.

**Test.** `ResentFullRefundTest.aNewOneNeedNotWaitForTheFinish`.
