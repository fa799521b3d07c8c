# chargeback-named-like-a-step

**Found by** a model's reading of the code.

**How it showed.** The allocation of a chargeback whose id was `authenticated`, on a checkout with 3-D Secure, was never answered.

**Cause.** Its key in the history was that of the challenge's step.

**Fix.** An allocation's key gets a suffix if the id is one of the two steps' names. Other keys stay as they are.

**Test.** `AllocationTest.aChargebackMayHaveTheNameOfAChallengesStep`.
