# restored-cluster-refunds-at-retired-gateway

**Found by** a model-run test on real processes.

**How it showed.** Between a restore's resume and its finish, a refund went to a retired gateway.

**Cause.** New refunds use another command in that stage, which was checked only for a pause.

**Fix.** Both commands go through the same checks, including that for a leg which is being captured.

**Test.** `RulesAfterRestoreTest.noRefundGoesToARetiredGatewayBeforeTheFinish`.
