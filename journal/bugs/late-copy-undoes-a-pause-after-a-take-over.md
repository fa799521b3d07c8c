# late-copy-undoes-a-pause-after-a-take-over

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A call to resume payouts was held up. An operator paused them again, and the cluster was taken over. The late copy then got 200, and payouts were open.

**Cause.** A restored cluster began at version 1 of its settings, with no record of what operators had last said. Every version that a caller held was ahead of it, and so never late.

**Fix.** It begins at the next billion above its copy's version, and counts every earlier version as late for every subject. One above the copy's wouldn't do, since a lost cluster went on after its backup.

A caller who still waited could [go on with the new version](followed-412-undoes-a-pause-after-a-take-over.md), which has its own fix.

**Test.** `VersionsAfterRestoreTest`.
