# restored-refund-pays-twice-on-lagging-search

**Found by** a model's reading of the manual and the journal.

**How it showed.** A refund that the lost cluster left pending was repeated after the resume. If the search hid it for over a minute, it got a new key and was paid twice.

**Cause.** A repeat that the search didn't show was taken as new.

**Fix.** A repeat lacks [the era](../recovery.md#refusing-in-both-histories), so it is booked or refused, and never sent. A client that claims the new era for it still relies on the search's bound.

**Test.** `RejectedAfterRestoreTest.aRepeatOfOneThatTheSearchHidesIsNotSentAtAll`.
