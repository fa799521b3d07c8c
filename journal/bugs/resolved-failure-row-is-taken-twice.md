# resolved-failure-row-is-taken-twice

**Found by** a model-run test of the fix for [failure-row-before-callback-is-taken-twice](failure-row-before-callback-is-taken-twice.md).

**How it showed.** A capture of 1,000 failed. Its failure's row had no reference, so it was an `unknown_row`, and was resolved as money out. The callback came later, and was booked too.
Clearing read 4,000 for a gateway that held 5,000, and `reconcile` passed.

**Cause.** A row without a reference goes to the shard of its id, and the callback to the shard of its checkout or seller. Neither knows of the other.

**Fix.** The feed's reader reads the operation at the gateway by the row's id, and gives the row its reference before it picks the shard (`BareFailures`). The row is then booked like any other, once, and needs no operator.

That left the rows whose id the gateway disowns, shows without the reference, or fails to show 8 times in a row. Waiting for the read without a limit would let one id stop the feed for good, and an index of operations across shards seemed to be needed.
But the row's shard follows from the operation's id, which the failure has too. So a shard that has booked a failure tells that one (`FailureCourier`), and saves how far it has told. There the row opens no break if it comes later,
and otherwise its break closes as `matched`, which takes back its resolution (`UnknownFailures`). A row of an unknown type [is paired in the same way](failure-row-of-unknown-type-counts-twice.md).

**Cost.** One request for each such row, whenever its page is read, and the page waits for them. A page's rows are all parsed before they are sorted.
From the level of 0.4 each late failure costs a command and a record on a second shard, and its own shard commits its progress. After the upgrade the older failures are told once.
A backup [could part the notice from its failure](backup-parts-failure-from-its-notice.md).

**Test.** `BareFailureRowTest`.
