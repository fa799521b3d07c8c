# canceled-leg-is-captured-after-restore

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A leg was canceled after the backup. A job captured it before its cancel was sent again.

**Cause.** A restored cluster made new captures from its promotion on.

**Fix.** A capture that the gateway doesn't show gets 409 `never_made` until the resume, by when the cancels have been sent again. See [Deciding nothing again](../recovery.md#deciding-nothing-again), which also has the cost: sales wait for `recover --resume`.

**Test.** The suite `restored-legs`; the planted bug `capture-before-resume`.

**Until 0.6 it stayed** if the cancel wasn't sent again before the resume. The protocol has no call that releases one leg, so a leg that was canceled and one that still waits look the same
in the backup and at the gateway. Now [neither is captured](../recovery.md#refusing-in-both-histories) until the shop confirms the checkout: `UntracedTest.aLegWhoseCancelIsNotSentAgainIsNotCaptured`. Releases of pending funds leave no trace either, but there the error is a debt, and no money moves.

**With an [archive](../restoring-the-archive.md) it is gone.** The proof above is about backups. A cancel is answered only once it is stored: `TakeOverTest.aCanceledLegIsNotCaptured`.
