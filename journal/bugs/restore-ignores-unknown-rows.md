# restore-ignores-unknown-rows

**Found by** a model's reading of the recovery's code.

**How it showed.** The row of a payout or refund from after the backup wasn't understood, and nobody sent the request again. `recover --resume` neither booked it nor held its seller, who was paid that money again.
And where the search was further behind than its profile allows, `recover --fail` ended a payout that had a row, and a hold was canceled although its capture had an unknown one.

**Cause.** The recovery looked only at rows that it could book, and at no row that waited for an open payment.

**Fix.** An unknown row with the reference of a refund or payout that the books lack puts its sellers on hold, until the request is sent again or the break is resolved.
A recovery's search reads by its id each waiting row that its answer leaves out, and each unknown row of a checkout in doubt. If that gives an operation, it searches again.
A request that is sent again is still judged by the search alone, since the node that takes it has no rows. The balance has that payment by the resume, or is held.

**Cost.** A note of a try that made nothing, in a row of the gateway's own type, also holds its seller until its break is resolved.

**Test.** `UnknownRowsTest`.
