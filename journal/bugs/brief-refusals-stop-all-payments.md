# brief-refusals-stop-all-payments

**Found by** a model-run test of 0.7.0 on real processes, and by a reading of the code. **Fixed.**

**How it showed.** Three seconds of 503s stopped every payment at a healthy gateway for 34 s, if earlier errors had left spare holds to search for.

**Cause.** Three things met.

1. An outage cuts the rate to 8 a second. Each checkout shard could still search once a second with no token, and was charged afterwards. Twelve shards kept the bucket in debt for good.
2. Searches that had left at the old rate were charged at the new one. A pass has up to 100 for each shard, which is minutes of debt.
3. Only an authorization or a capture that left could raise the rate again. So it stayed until it was lifted after 36 s.

**Fix.** A search that finds no spare token now waits for a turn in the lane of the polls, like any other call (`SearchTurns`). There is no debt against a rate that may be only a fault's. And any request that the gateway takes doubles that rate,
so refunds and payouts at a quiet shop no longer wait for a sale.

**Passed over.** A bound on all debt would let such requests overrun a small rate that an operator has declared.

**Cost.** At a gateway that is full, searches get the polls' share of the rate, where each shard had one a second whatever the rate.

**Test.** `BriefOutageTest`, in which 0.7.0 sends no authorization in the sixth to eighth second. `GatewayBudgetTest` and `RatekeeperTest` each have a case for the second and third cause.
