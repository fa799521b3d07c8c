# platform-leg-refunds-at-retired-gateway

**Found by** a model-run test on real processes.

**How it showed.** A refund that named a platform leg by `seller` was made at a retired gateway.

**Cause.** The check compared the leg's name in another way than the refund does.

**Fix.** Both use `Party.isCalled`.

**Test.** `RetirementTest.aPlatformLegIsNotRefundedThereHoweverItIsNamed`.
