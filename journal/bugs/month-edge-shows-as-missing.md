# month-edge-shows-as-missing

**Found by** a model's reading of the manual. **Fixed.**

**How it showed.** The gateway made a capture in the last second of January, and the ledger posted it in February. `reconcile` of February's true file reported it as missing at the gateway.
The other edge was worse: a January file that lacked that row passed.

**Cause.** The period was applied to the ledger's dates, and the file was cut by the gateway's.

**Our wrong proof.** We had argued that no fix exists, since a February file that has lost its first row and a true one are the same file beside the same books. But the feed has each row's `created_at`.

**Fix.** `reconcile` reads the feed's dates through `GET /v1/reconciliation/rows`. A row that is dated in the period is due, whenever it was posted or found to be a break. What was posted in the period and is lacking is excused only by a row that is dated outside it.

| Considered | Verdict |
| --- | --- |
| Store the date with each operation | Rows that match never reach the log, which is what makes reconciliation cheap, and old operations would lack it |
| Search the feed near the two edges | Rows aren't in the order of their dates, and an outage can put days between a row and its posting |
| Excuse whatever has no row in the period | One pass instead of two, but a feed that has lost its rows would excuse every file |

An adapter may write the present time in each answer. So the first row is read twice, a second apart, and such a feed's dates are left out, with a warning. `check-gateway` fails it. We first compared the two reads exactly, and so distrusted an adapter whose true times differed by a millisecond of rounding.

**Cost.** One pass over the feed for a file with a period, and a second if it lacks a row.

**Test.** `ReconcileCommandTest.thePeriodIsCutByTheFeedsDates`.
