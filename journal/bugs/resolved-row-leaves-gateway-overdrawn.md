# resolved-row-leaves-gateway-overdrawn

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** A transfer of 5000 into the gateway was an unknown row, and was resolved as `in`. After payouts, `reconcile` said that the gateway was overdrawn, though all totals agreed. With a withdrawal it missed a real overdraft.

**Cause.** A gateway's balance is the net of its feed's rows as they were read, where an unknown row is 0. A resolution changes clearing and the totals, and not that.

**Fix.** An unknown row's break keeps the number of its gateway, in the row's unused `parent`. Each shard's leader adds up the resolved ones that it owns (`ResolvedRows`), so rows that were resolved under 0.3 count too.
With several gateways, a break of 0.3 whose reference names no checkout or seller has no record of its gateway, and stays out.

**Cost.** A new leader reads each closed break once more, 200 at a time, and `reconcile` waits for that.

**Test.** `BreakResolutionTest.aResolvedRowCountsInItsGatewaysBalance` and `MatchingTest.aResolvedRowCountsInTheBalanceOfItsOwnGateway`.
The suites with planted breaks left unknown rows out of the balance that they expected. They now count them, across faults and splits.
