# Copies from before a switch that the store missed passed for up to date

**Found by** a model-run test of [the fix for copies from before a switch](copies-from-before-a-switch-pass.md), on real processes. No release had it. **Fixed.**

**How it showed.** All folders were copied under a synchronous archive. The store went down, the archive was told to trail, 20 orders completed and a key was revoked. The nodes started on the copies and served: the orders read 404, and the key worked.

**Cause.** The first fix looked for a later epoch in the store, and a store that is down gets none.

**Fix.** No archive vouches for copies. If most folders are copies, the shard halts, and a node on a copy takes no stored key until the directory confirms its settings. Current copies now need an operator's word too.

**Test.** `ArchiveFloorTest.fileCopiesFromBeforeASwitchThatTheStoreMissedServeNothing`.
