# restore-forgets-failed-capture

**Found by** a model-run test of restores.

**How it showed.** A sale was in the backup, and its capture failed afterwards. The restored cluster paid the seller, and no break was open.

**Cause.** Only a callback told of the failure, and the lost cluster had taken it.

**Fix.** A failure has a row in the settlement feed, which the restored cluster reads. A checkout that is looked up needs no such row.

**Test.** The suite `lost-history`, which compares each seller's balance with the gateway's record.

**With an adapter that serves no failure rows,** `recover` also booked a lost refund or payout from its row, although it had failed since. Each such row is now searched for before the resume: `LostFailuresTest.oneThatNobodySendsAgainCostsItsSellerNothing`.

**Until 0.6 it was open** with such an adapter for a capture, refund or payout that had succeeded in the backup, and no cheap fix exists. Take two histories that differ only in whether one such operation failed after the backup.
They have the same backup and the same feed, the callback was taken by the lost cluster, and the gateway lists nothing. Only a read of that very operation tells them apart.
No time bounds a failure, so this holds for each operation, and a restore that is always right must read every one in the history before it pays its seller.

At the 256 searches that a leader keeps in flight, and 100 ms each, that is over four days for a billion of them on one shard. That was the reason not to build it, but it costs only availability.

**In 0.6 each shard did just that,** and only payouts waited for it.

**Since 0.7 every adapter writes the rows,** so only a history that began earlier is [read again, and only once](late-failure-without-callback-is-unseen.md): `RereadingTest.payoutsWaitForItAfterARestore`.
