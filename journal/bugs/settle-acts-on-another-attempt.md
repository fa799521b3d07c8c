# settle-acts-on-another-attempt

**Found by** a model-run test of leads from reading the code.

**How it showed.** A reversal's first attempt was declined, and its second waited for an operator. `stuck settle --failed` with the first's reference gave up the second, and sent a third.

**Cause.** `SettleRoute` dropped the number that ends the reference, and took the latest attempt. That is right only for steps whose attempts share one reference.

**Fix.** A reversal's reference names its attempt. An `attempt` that differs from it gets 422, as does another step's reference that doesn't end in 1.

**Cost.** None.

**Test.** `GivenUpCallsTest.anOperatorsWordOnOneReversalSettlesNoOther`.
