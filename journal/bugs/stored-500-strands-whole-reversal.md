# A whole reversal waited for an operator (fixed)

A model-run test on real processes found it in 0.7.0, at the fake Stripe. The refund of a canceled order's whole capture stored a 500,
and the order stayed `compensating`.

`CallSafety` gave no call a second key at a gateway without bounds. But a gateway refuses a second reversal of a whole capture whenever
the first one comes, and a second void does nothing. Those two now get a new key after a stored error at any gateway. If the first is
completed late, the decline of the second finds it. The cost is one refused request in that case.

`QuietStripeTest.aWholeReversalThatStoredAnErrorNeedsNoOperator` and `CallSafetyTest` show it, and the suite `stripe` no longer accepts
an order that stays `compensating`. Two tests rested on the old rule. `CallSafetyTest` expected no new key for a void, and
`GivenUpCallsTest` used a stored error to keep a reversal open, where it now uses lost answers.
