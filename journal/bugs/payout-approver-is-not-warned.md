# payout-approver-is-not-warned

**Found by** a model-run test of [the fix for a run's approver](console-run-approver-is-not-warned.md).

**How it showed.** A gift card had paid nearly all of an order. The clerk was warned that its payout overdraws the gateway,
and the approver wasn't. Nor was the approver told of a payout above the seller's balance.

**Cause.** Both reads were private to the clerk's dialog.

**Fix.** The approver's dialog makes them too, when it opens and when it is confirmed. The same test found that the manual
lacked [a run's exception](../dialogs-that-go-stale.md) to asking again, which it now states.

**Cost.** Three more reads each time. One is a run's preview, which goes through all sellers.

**Test.** `console/test/stale.js`: a payout's approver is told.
