# restore-silently-drops-traceless-work

**Found by** a model's reading of the manual and the journal.

**How it showed.** A sale with no card part, from after the backup, is missing from the restored books, and no break shows it. So are releases, adjustments, holds, allocations and remittances. One that had failed is made as new if it is sent again before the resume.

**Cause.** Such work makes no call, so only the lost log and its client know of it.

**Fix.** **It is open.** The backup and the gateway are the same with and without it, so no restore can bring it back. A synchronous archive keeps it. `recover` and the manual now say what is lost, and from when.

**Test.** `UntracedTest.aSaleWithNoCardPartComesBack` is expected to fail.
