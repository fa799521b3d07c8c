# held-back-calls-miss-the-minute

**Found by** a model-run test of the fixes to calls in doubt and to admission.

**How it showed.** The payout service stored a 500 under each key, answered 503 for 25 s, and healed. 374 of 680 payouts were paid over 60 s later. 0.3.0 took 44 s.

**Cause.** The fix of [refused-payouts-stop-checkouts](refused-payouts-stop-checkouts.md) holds calls back until their service answers with an operation. A stored 500 is none, so the queue opened only after one call's whole proof.

**Fix.** Any answer to a sent call that is no refusal opens it. No cost.

**Test.** `PayoutOutageTest.aStoredErrorShowsThatTheServiceIsBack`.
