# console-approves-a-refund-by-its-share

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** The approver of a refund of $900, of which the platform bore $5, was offered "Approve $5.00".

**Cause.** An approval's `amount` is what counts against the key's limits. For a refund that is only the platform's
share, and the page took it for what moves.

**Fix.** The list, the dialog and Audit show the request's own amount, its kind and its seller. The dialog of a refund
asks the shard who would get it, and names the platform's share beside it. That of a run shows the preview's total, and
that of a seller's settings shows the present ones. The API's `amount` keeps its meaning.

**Cost.** One or two reads when the dialog opens, and one for each of Audit's rows about an approval.

**Test.** `console/test/approvers.js`: a refund shows all that goes back.
