# console-says-returned-money-was-paid

**Found by** a model-run test of the console in a browser.

**How it showed.** After a lost answer, the dialogs said that a full refund which had failed late, and a payout that the bank had returned, "was made". A user could leave the person unpaid.

**Cause.** The fix of [console-misreports-earlier-refund](console-misreports-earlier-refund.md) covered only the dialog of a plain refund.

**Fix.** Those two say what came back too.

**Cost.** None.

**Test.** `console/test/exactly-once.js`: a full refund, and a payout that came back.
