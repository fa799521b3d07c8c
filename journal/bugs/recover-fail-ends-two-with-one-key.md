# recover-fail-ends-two-with-one-key

**Found by** a model's reading of the recovery's code.

**How it showed.** `recover --fail 1001/1` ended both the refund `1` of checkout `1001` and the payout `1` of seller `1001`.

**Cause.** The two have the same key, and every shard was asked for it.

**Fix.** Such a key gets 422 and ends nothing. `refund:1001/1` or `payout:1001/1` names one.

**Test.** `RecoveryTest.aRefundAndAPayoutWithOneKeyAreFailedApart`.
