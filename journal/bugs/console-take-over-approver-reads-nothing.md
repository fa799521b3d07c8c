# console-take-over-approver-reads-nothing

**Found by** a model-run test of the console's fixes, in a browser against real nodes.

**How it showed.** The approver of a chargeback's take-over read only "$2.00 is moved". So did those of a tax remittance,
of a chargeback's new shares and of a break's resolution.

**Cause.** The dialog had words for five kinds of request, and a default for the others.

**Fix.** Each kind has its own, in `approval-effect.js`, from the code that words it for the requester. A take-over's request
doesn't name its seller, and no call reads one late fact. So the dialog looks among the newest 500, and beyond those says
"its seller".

**Cost.** One to five more reads when the dialog opens, and again when it is confirmed.

**Test.** `console/test/stale.js`: the approvers of a take-over, a remittance and a break. `stripe.test.js` has the shares.
