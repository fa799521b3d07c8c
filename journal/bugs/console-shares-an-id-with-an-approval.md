# console-shares-an-id-with-an-approval

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** While a run or payout awaited approval, the next one that anybody started got the same id. One of the
two was then refused, or read as made with nothing paid.

**Cause.** The console took the first number under which nothing was saved, and a request that awaits approval has saved
nothing yet.

**Fix.** It skips the numbers of open approvals, and shows those requests. [The numbers can then have
gaps](../console-numbers-with-gaps.md). Two dialogs can still take one number at the same instant, and programs choose
their own ids. So the approver's dialog refuses a request whose id is in use.

**Cost.** Each dialog reads the open approvals and 16 more numbers. It sends nothing while the home ledger shard can't
be read.

**Test.** `console/test/approvers.js`: payouts beside two that await approval, and a request whose id another has taken.
