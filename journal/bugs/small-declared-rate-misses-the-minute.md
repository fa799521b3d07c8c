# small-declared-rate-misses-the-minute

**Found by** a model-run test of the fix of [declared-rate-is-exceeded](declared-rate-is-exceeded.md), which caused it.

**How it showed.** At a declared rate of 2, orders of 20 legs were open after a minute.

**Cause.** The feed took half of a tiny rate, and admission counted on all of it.

**Fix.** While any payment waits, the feed gets a fifth. That costs slower proofs and reconciliation at such rates.

**Test.** `DeclaredRateTest.readsOfTheFeedFitIntoIt`.
