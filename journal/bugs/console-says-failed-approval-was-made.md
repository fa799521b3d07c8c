# console-says-failed-approval-was-made

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** A payout was approved after its seller had been held. The console said "The request is approved and
made", and nothing was paid.

**Cause.** An approval is completed once its request is saved. A payout or refund can be saved as failed, or fail later,
and the page never read it.

**Fix.** After the approval the page reads the payout or refund, and follows it with the code of the payout and refund
dialogs. Before it, the dialog warns of a hold.

**Cost.** Up to three more reads for an approval.

**Test.** `console/test/approvers.js`: a payout that is approved and fails.
