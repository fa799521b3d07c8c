# dropped-search-leaves-resent-request-unanswered

**Found by** the black-box scenarios `restore` and `old-backup`, at seeds 5003 and 6002.

**How it showed.** Just after a promotion, a payout that should have been refused got no answer in 5 s. Nothing was saved.

**Cause.** A restored cluster searches the gateway before it answers, and waited out the whole timeout of a search that the gateway had dropped.

**Fix.** Until the resume it searches again each second, four times in all, and goes by the first result. A 503 after 3 s was the other idea, but at a slower gateway nothing could then be sent again.

**Cost.** Up to four searches for each such request. After the resume, the era tells a resent request from a new one. Only a new one has a single search, so that a slow gateway isn't swamped.

**Test.** `ResentTooSoonTest.aRequestWhoseSearchIsDroppedIsStillAnswered` and `soIsOneThatComesAfterTheResume`.
