# resolved-failure-row-is-taken-twice

**Found by** a model-run test of the fix for [failure-row-before-callback-is-taken-twice](failure-row-before-callback-is-taken-twice.md).

**How it showed.** A capture of 1,000 failed. Its failure's row had no reference, so it was an `unknown_row`, and was resolved as money out. The callback came later, and was booked too.
Clearing read 4,000 for a gateway that held 5,000, and `reconcile` passed.

**Cause.** A row without a reference goes to the shard of its id, and the callback to the shard of its checkout or seller. Neither knows of the other.

**Fix.** The feed's reader reads the operation at the gateway by the row's id, and gives the row its reference before it picks the shard (`BareFailures`). The row is then booked like any other, once, and needs no operator. Nothing changes in `apply` or between nodes.

**Cost.** One request for each such row, whenever its page is read, and the page waits for them. A page's rows are all parsed before they are sorted.

**What stays open.** If the gateway disowns the id, shows it without the reference, or fails 8 reads in a row (14 s or more), the row is an `unknown_row` as before. Resolved as money moved, it counts twice with a later callback.
Waiting for the read without a limit would close the last case, but one id that always gets a 500 would then stop the feed for good, and with it every payment in doubt. The rest needs an index of operations across shards.

**Test.** `BareFailureRowTest`. Its `andThenIsNotTakenAgainAfterItsResolution` is expected to fail.
