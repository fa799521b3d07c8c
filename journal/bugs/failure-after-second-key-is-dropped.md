# failure-after-second-key-is-dropped

**Found by** a model-run test of the books.

**How it showed.** A capture succeeded under its second key, and failed while that answer was on its way. The callback got 204, and the seller was paid.

**Cause.** That of [capture-failure-dropped-behind-slow-leg](capture-failure-dropped-behind-slow-leg.md): the success committed after the failure had been judged.

**Fix.** The same.

**Cost.** The same.

**Test.** `FactsInAnyOrderTest`.
