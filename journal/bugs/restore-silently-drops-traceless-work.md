# restore-silently-drops-traceless-work

**Found by** a model's reading of the manual and the journal.

**How it showed.** A sale with no card part, from after the backup, is missing from the restored books, and no break shows it. So are releases, adjustments, holds, allocations and remittances. One that had failed is made as new if it is sent again before the resume.

**Cause.** Such work makes no call, so only the lost log and its client know of it.

**Fix.** **It is open, and none exists.** The backup and the gateway are the same with and without such work, so no restore can bring it back or name it in a break. Nor does refusing or waiting help:

| When | What could wait | Why that is no fix |
| --- | --- | --- |
| Before the loss | The answer, until the work is stored outside the cluster | That is a synchronous archive. Without one, the only other party is the gateway, and each of its writes moves money or needs a card |
| After it | Everything that the lost work could have changed | It does. No money moves until the operator says that all was sent again, and `recover` names the kinds and the period. Nothing could check that word |

**Test.** `UntracedTest.aSaleWithNoCardPartComesBack` is expected to fail.
