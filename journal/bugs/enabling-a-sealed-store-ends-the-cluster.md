# enabling-a-sealed-store-ends-the-cluster

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** The archive was moved to a copy on which a take-over had been rehearsed. All nodes exited for good.

**Cause.** The check of a store never read the seal.

**Fix.** Each member's `StoreTrial` makes every kind of call that the cluster depends on, and refuses a seal.

**Test.** `ReplacedArchiveTest.aSealedStoreIsRefused`.
