# every-replica-has-the-wrong-state

**Found by** a model-run test on 0.7.0 that emptied both right folders in turn, while [a wrong replica](mended-outline-parts-the-ledgers-replicas.md) led. **Open.**

**How it shows.** After the upgrade all replicas agree, `verify` passes, and 500 confirmed releases are missing.

**Cause.** No right copy of the ledger is left to [compare with](../replicas-that-differ.md), and the log that had the releases is deleted.

**What does show it.** The checkout shards still have the `funds.released` events. In that test all 500 differed from what their legs' `funds` read, and in
the runs that ended with right books none did. `verify` doesn't make that comparison, which would read one leg for every release ever made.

**Test.** `PartedReplicasTest.verifyFailsIfTheOnlyRightReplicaWasRebuiltBeforeTheUpgrade`, which is expected to fail.
