# console-run-approver-is-not-warned

**Found by** a model-run test of the console's fixes, in a browser against real nodes.

**How it showed.** Whoever starts a run is told that money must be paid in first, or that all payouts are held. Its
approver was told neither, and the approved run overdrew the simulated gateway.

**Cause.** The two dialogs each read the preview, and the approver's took only its total.

**Fix.** Both get their sum and warnings from `readRunEffect`, and [read them again](../dialogs-that-go-stale.md) when
the user agrees.

**Cost.** One more read when the approver's dialog opens, and two when either is confirmed.

**Test.** `console/test/stale.js`: a run's approver is warned.
