# run-divides-what-one-gateway-has

**Found by** a model-run test on real processes.

**How it showed.** A run divided balances of 1,000 though one gateway had a million.

**Cause.** A shard divided within its own slices before it counted on other shards' money, so that shards could run side by side.

**Fix.** Runs choose as single payouts do. The shards take turns instead, which makes a run over several gateways as slow as one shard.

**Test.** `GatewayFundsTest.aRunDividesOnlyWhatNoGatewayHasAndOverdrawsNone`.
