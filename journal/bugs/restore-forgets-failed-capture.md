# restore-forgets-failed-capture

**Found by** a model-run test of restores.

**How it showed.** A sale was in the backup, and its capture failed afterwards. The restored cluster paid the seller, and no break was open.

**Cause.** Only a callback told of the failure, and the lost cluster had taken it.

**Fix.** A failure has a row in the settlement feed, which the restored cluster reads. A checkout that is looked up needs no such row.

**Test.** The suite `lost-history`, which compares each seller's balance with the gateway's record.

**Not fixed** with an adapter that serves no failure rows, for a checkout that was final in the backup: nothing then points at it among all the sales there are.
