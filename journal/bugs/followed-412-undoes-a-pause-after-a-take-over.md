# A client that followed a 412 across a take-over made its change twice

**Found by** a model-run test of [the fix for late copies](late-copy-undoes-a-pause-after-a-take-over.md), on real processes. **Fixed,** but for the case below.

**How it showed.** A resume of payouts took effect, and its answer was lost. An operator paused them again, and the cluster was taken over. The client's next attempt got 412, went on with the offered version, and opened payouts.

**Cause.** A 412 tells a caller that its change wasn't made, since the directory remembers recent requests' ids. A restored directory has none.

**Fix.** A version that a lost cluster gave gets 412 `settings_restored`, with no new version. The Java client and the commands then report that the outcome is unknown. Archiving the ids wouldn't have served a backup, which lacks the latest ones.

**Left.** The first change that a subject ever has succeeds with version 0, which names no cluster. Its repeat after a restore can't be told from a new call. To pause is such a change, but to resume is not.

**Test.** `VersionsAfterRestoreTest`.
