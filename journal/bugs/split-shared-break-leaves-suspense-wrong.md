# split-shared-break-leaves-suspense-wrong

**Found by** a model-run test of the fix of [shared-break-leaves-clearing-wrong](shared-break-leaves-clearing-wrong.md), which left it.

**How it showed.** Release 0.3 gave order B the written-off break of order A. Their shard split, and B's dispute was won. After the upgrade A's break still read `write_off`, but its amount was back in suspense.
A's win then took the write-off back a second time, and `reconcile` exited 0.

**Cause.** A split copies every break. B's shard took the write-off back in its own copy, which A's shard never sees.

**Fix.** The shard that did so posts the resolution again. `PartedBreaks` finds in its history each change to a resolved break whose order it didn't own at that time.
B's own correction couldn't do it: a later split may have taken B to a shard that can't tell whether A had left by then.

If both orders leave their copies open, [the two have one id](parted-breaks-share-an-id.md).

**Cost.** A split shard reads the history of 0.2 once more, and the rest too if that has a leg's break. One new command, from the level of 0.4.

**Test.** `MendingTest.aWriteOffThatAnotherOrderTookBackAfterASplitIsPostedAgain`.
