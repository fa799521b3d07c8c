# finish-strands-repeated-run

**Found by** a model-run test of [the fix for repeated runs](resent-payout-waits-for-operator.md).

**How it showed.** A lost run was made again only after `recover --finish`, for higher balances. Its payouts read `declined`, or waited for an operator after a restart.

**Cause.** A run's payout was compared with the gateway's only until the last stage.

**Fix.** A cluster that was restored does so for good. Having `--finish` wait for the open runs was the other idea, but a hold on all can keep one open for days, and a run may also be started again later.

**Cost.** In a cluster that was ever restored, each payout of a run takes one more search, and waits while the gateway's search is down.

**Test.** `RepeatedRunTest`.
