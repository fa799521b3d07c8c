# console-approved-refund-is-divided-otherwise

**Found by** a model-run test of the console's fixes, in a browser against real nodes.

**How it showed.** An approver read that a refund goes half to the card and half to a gift card. A chargeback came while
the dialog was open, and all of it went to the gift card.

**Cause.** The shard divides a refund by what is left when it arrives. The refund's own dialog read the division again
before it sent, and the approver's didn't. Reading that code showed that the former also skipped the check after a lost
answer, even if nothing had been saved, and that a full refund compared only its total.

**Fix.** [The dialog itself compares](../dialogs-that-go-stale.md), for all three. It skips that only for a request that
is saved. The result names who got what.

**Cost.** Two more reads for an approval, and one for a repeat.

**Test.** `console/test/stale.js`: an approved refund is divided, and a refund that was lost on its way.
