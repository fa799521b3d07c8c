# restore-drops-per-leg

**Found by** the black-box scenario `restore`, which excused it.

**How it showed.** Every leg of a hold was canceled alone after the backup. The order came back as one that was canceled whole: without `per_leg`, and with no `reason` on its legs.

**Cause.** Both left the same void.

**Fix.** That void's reason now starts with `legs_`, as in `legs_canceled`. The checkout notes this when its last leg ends, so a void that was opened before the upgrade keeps its request.
An order that never had a hold, or that release 0.3 voided, leaves no such trace, and still comes back whole, with the same status and reason.

**Cost.** A flag in the checkout and three more values of a void's `reason`, from the level of 0.4.

**Test.** `RestoredDetailsTest.anOrderWhoseLegsWereAllCanceledStaysPerLeg`. `lost-history` and the black-box check no longer excuse it.
