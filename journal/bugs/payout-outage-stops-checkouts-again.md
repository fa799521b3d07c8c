# payout-outage-stops-checkouts-again

**Found by** a model-run test of the fixes to calls in doubt and to admission.

**How it showed.** Payouts timed out for 15 s, and then got 503. A third of the checkouts got 429, though every other call was answered at once.

**Cause.** A payout in doubt searches for a canary. The canary's operation was taken for the payout service's own answer, which made its refusals count towards the gateway's rate limit.

**Fix.** A canary says nothing of the service. No cost.

**Test.** `PayoutOutageTest.aCanaryDoesNotShowThatTheServiceIsBack`.
