# resolved-row-leaves-gateway-overdrawn

**Found by** a model-run test of the fixes to the clients and the console.

**How it shows.** A transfer of 5000 into the gateway was an unknown row, and was resolved as `in`. After payouts, `reconcile` said that the gateway was overdrawn, though all totals agreed. With a withdrawal it missed a real overdraft.

**Cause.** A gateway's balance is the net of its feed's rows as they were read, where an unknown row is 0. A resolution changes clearing and the totals, and not that.

**It is open,** and no fix has been tried. Late failures are added to the balance by `FailureTotals`, and resolutions could be too. But a break doesn't record its gateway, which the row's place in `WaitingRows` has when the break is made.

**Test.** `BreakResolutionTest.aResolvedRowCountsInItsGatewaysBalance` is expected to fail.
