# ledger-leader-forgets-its-own-short-disk

**Found by** a model-run test of the fix of [checkouts-fill-short-ledger-disks](checkouts-fill-short-ledger-disks.md).

**How it showed.** Two of three ledger nodes were short of disk, and checkouts were refused. Once one of those two led the ledger, all were accepted again.

**Cause.** A node told its peers of its shortage, and didn't note it itself. So as a leader it counted its own disk as one with room.

**Fix.** It notes its own report like a peer's.

**Cost.** None.

**Test.** `UnfitHostTest.aLedgersLeaderCountsItsOwnShortDisk`.
