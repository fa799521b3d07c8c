# console-books-a-repayment-twice

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** A repayment or write-off that was entered again, after a lost answer or while it awaited approval,
was booked twice with no warning.

**Cause.** Each opening of the dialog drew a random id. Only refunds, payouts and runs used the numbered ids of
`once.js`.

**Fix.** These dialogs use `once.js` too, which now also shows the requests that await approval. Repayments have no
list, so after a restore it looks only for those that this browser sent. The other forms that move money name something
that can be done only once: a leg, a chargeback, a break or an approval.

**Cost.** The reads of `once.js` when the dialog opens.

**Test.** `console/test/approvers.js`: the three tests of repayments and write-offs.
