# replace-during-upgrade-skips-evicted-history

**Found by** a model-run test on real processes, before any release had it. **Fixed.**

**How it showed.** A trailing archive that a node of 0.5 began never got the evicted history.

**Cause.** The fix of [new-archive-keeps-a-hole](new-archive-keeps-a-hole.md) knew a new archive by a setting that 0.5
doesn't write.

**Fix.** The default is turned round: an epoch copies everything unless a setting says that it continues another.

**Test.** `ReplacedArchiveTest.aTrailingOneThatAnOldNodeStartsGetsTheEvictedHistory`.
