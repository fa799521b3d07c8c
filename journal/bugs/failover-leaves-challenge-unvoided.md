# failover-leaves-challenge-unvoided

**Found by** a model-run test on real processes.

**How it showed.** An authorization that a failover left in `requires_action` got no void.

**Cause.** Only those that had succeeded counted as spare holds.

**Fix.** One that awaits its challenge counts too.

**Test.** `RetirementTest.whatAFailoverLeftIsVoided`.
