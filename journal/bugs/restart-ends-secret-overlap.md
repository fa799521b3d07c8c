# restart-ends-secret-overlap

**Found by** a model-run test of the clients.

**How it showed.** After the first rotation, the operator also put the new secret in `TPAY_WEBHOOK_SECRET` and restarted a node. The old secret got 401 there, a minute into an overlap of a day.

**Cause.** The rotation saved "the variable" as the previous secret, and not its value.

**Fix.** It saves the value, sealed.

**Cost.** None. An overlap that 0.3.0 began still depends on the variable.

**Test.** `RetiredCallbackSecretTest.isSavedForItsOverlapSinceTheVariableMayChange`.
