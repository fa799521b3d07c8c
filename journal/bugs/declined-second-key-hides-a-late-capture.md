# A leg read declined although its shopper was charged (fixed, and never released)

A model-run test on real processes found it in [a fix of the same day](checkouts-wait-for-an-operator-needlessly.md), commit 11cd3eb23. At an
adapter without bounds, a capture that stored an error got a second key if its hold had no room for two. The issuer declined that key,
and the gateway completed the first 20 s later. The order ended `compensated` with 6,000 charged, and only a break showed it.

**Cause.** We had asked only whether both keys could succeed. A read after the decline covered a first key that was completed before it,
and we took the rest for a gap of seconds before the void. But a leg's decline voids nothing while other legs wait.

**Fix.** Without bounds, no capture gets a second key. Letting such a decline count only after the void would keep the gain. But the
protocol can't tell it from the Stripe connector's, which is final, and those legs would then wait for an operator. That wasn't built.

**Cost.** As in 0.7.0, such a leg waits for an operator, and a whole order for its timeout. Stripe's captures have no lasting key, and never do.

**Test.** `HarmlessSecondKeysTest.butNoCaptureDoesSinceItsFirstKeyMayOutlastADecline`.
