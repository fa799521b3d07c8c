# failure-counts-at-another-gateway

**Found by** `MatchingTest`, once it checked each gateway's total of failures. It had added up those of both, and so passed a failure that was counted at the wrong one. No release had the bug.

**How it showed.** A cluster has several gateways. One's feed has an operation that no saga has, such as one that a restore lost, and also that operation's failure. The two cancel out in the shard's totals, and no break stays open.
But the failure counted at the gateway that its checkout or seller hashes to. If that was another one, the balances that reconciliation gives for the two gateways were each wrong by the amount. The ledger was right, since nothing is posted.

**Cause.** A late fact took its gateway from its saga, and without one went by the hash. That was right until 0.5, where a payment may be at any gateway.

**Fix.** Such a failure is recorded only together with its operation's row, so it takes that row's gateway. Below `V0_5` a row names none, and the record is the same as before.

**Test.** `MatchingTest.andThatFailureCountsAtTheGatewayOfItsRows` tries each gateway, with the two rows together and 30 s apart. `aFailuresRowMayComeBeforeItsOperations` has them in the other order.
