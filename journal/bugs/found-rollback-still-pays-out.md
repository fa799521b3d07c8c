# found-rollback-still-pays-out

**Found by** a model-run test of [the comparison after a restart](all-old-disks-deny-sales.md), on real processes. **Fixed.**

**How it showed.** A rollback had lost 30 refunds, and had been found. With the ledger on nodes of its own, all 30 sellers were still paid for those sales.

**Cause.** Only the nodes of the shard that found the loss knew of it.

**Fix.** That shard's leader keeps a setting in the directory for as long as it is broken, and every shard obeys it.

**Cost.** None.

**Test.** `RolledBackTest.aLedgerOnOtherNodesHearsOfALostRefund`.
