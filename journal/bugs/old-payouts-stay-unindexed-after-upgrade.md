# old-payouts-stay-unindexed-after-upgrade

**Found by** `OldPayoutsTest`, once its nodes upgraded by another order of steps. **Fixed** before any release had it.

**How it showed.** A cluster with payouts from before 0.5 was upgraded. A search for an unknown payout then got 503, until the ledger shard changed its leader.

**Cause.** The leader found the old payouts indexed at level `V0_6`, and remembered that for good. Level `V0_7` stores the same fact in the shard's state, which takes one more command, and that leader never proposed it.

**Fix.** The leader remembers at which level it looked, and looks again at the next.

**Test.** `OldPayoutsTest.payoutsAndReturnsFromBeforeTheUpgradeAreFound`.
