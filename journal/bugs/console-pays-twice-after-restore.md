# console-pays-twice-after-restore

**Found by** a model-run test of the console in a browser.

**How it showed.** The cluster was lost before it answered a payout and a refund. After the restore had booked both, their dialogs showed no earlier request, and each was paid twice. 0.3.0 didn't do that in the same browser.

**Cause.** [The console's numbering](console-pays-twice-from-reopened-dialog.md) caused it. Ids name the cluster's history, a restore begins a new one, and the dialog looked only for ids of the present one.

**Fix.** The dialog also reads the newest 100 refunds, payouts or runs, and shows those of other histories whose answers this browser hasn't shown.
Leaving the history out of ids was the first idea, but a new request could then get an id that the gateway has seen. Listing earlier histories in the session would miss one that was lost whole, and numbers after a gap.

**Cost.** One more read when a dialog opens.

**Test.** `console/test/exactly-once.js`: a refund, and a payout, from before a restore.
