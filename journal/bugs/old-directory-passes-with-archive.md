# old-directory-passes-with-archive

**Found by** a model's reading of this project's journal and code. **Fixed.**

**How it showed.** It was never seen on real processes. If the nodes started on old copies while the store was down, the directory served after 10 s, so keys, revocations and pauses went back. With a trailing archive every shard did.

**Cause.** `ArchiveFloor` took 10 s of silence for an empty archive, so that a lost store could still be replaced.

**Fix.** It waits. For a store that is gone, an operator starts the nodes with `--start-without-archive`. The archive then excuses no silent peer either.

**Cost.** After all of a shard's nodes have stopped, it waits for the store or for that flag. With a trailing archive that stops payments, which used to go on after 10 s. A restart beside a running peer needs no store, as before.

**Test.** `ArchiveFloorTest.afterABlackoutOnlyTheDirectoryStartsWithoutTheStoreAndOnlyOnAnOperatorsWord`.
