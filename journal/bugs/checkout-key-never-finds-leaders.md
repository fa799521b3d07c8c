# checkout-key-never-finds-leaders

**Found by** a model-run test of 0.5.0.

**How it showed.** With a `checkout` key, the Java client never sent a checkout to its shard's leader.

**Cause.** `Scope` guessed rights from a path's spelling, and denied `/v1/node/checkouts`.

**Fix.** Each route names its narrow scopes.

**Cost.** None.

**Test.** `RouteRulesTest.theNarrowScopesHaveJustTheirCalls`.
