# console-misreports-earlier-refund

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** A dialog said that a refund which had failed late "was made", and that a full refund of which one part was paid "failed". A list gave $30 for a checkout whose page gave $10, after a late failure.

**Cause.** The dialog went by `status` alone.

**Fix.** It says both as they are. The lists still give what was captured, as they do after a refund or a chargeback: they would need a read for each row.

**Cost.** None.

**Test.** `console/test/exactly-once.js`: an earlier refund that failed later.
