# parted-breaks-share-an-id

**Found by** a model's reading of the fix of [split-shared-break-leaves-suspense-wrong](split-shared-break-leaves-suspense-wrong.md).

**How it showed.** Release 0.3 gave one break of 0.2 to two orders, which a split then parted. A further chargeback opened the child's copy, under the parent's id. That id leads to the parent's copy, so if the other order has changed that, the child's can't be resolved.

**Cause.** A leg's correction kept a break that had the right order and amount, whatever its id.

**Fix.** A child can't tell what has become of its parent's copy. So the correction replaces each open break that the shard didn't open itself with a new one, as it does one with a wrong amount. A resolved one is replaced when its leg next changes.

**Cost.** In the upgrade to 0.4, the open break of a chargeback from 0.2 gets a new id if its order has gone to a child. The old one reads `matched`.

**Test.** `MendingTest.anOpenBreakThatASplitHasPartedGetsAnIdOfItsOwn`.
