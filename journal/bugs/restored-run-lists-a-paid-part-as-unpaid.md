# restored-run-lists-a-paid-part-as-unpaid

**Found by** a model-run test on real processes.

**How it showed.** A backup was taken while a first part was pending. After its restore the run listed the second part as `insufficient_funds`, beside a payout that showed it paid.

**Cause.** The recovery booked that part, and the run went by the balance alone.

**Fix.** A waiting part adopts a payout that has its id and that no client made.

**Test.** `PayoutGatewayTest.aRestoredRunCountsThePartThatTheLostClusterMade`.
