# four-of-five-wait-for-one-dead

**Found by** a model-run test of [the fix for two old disks](two-old-disks-look-healthy.md), which causes it. **Open, by choice.**

**How it shows.** Of five nodes one has long been dead. Three crash and return while the fifth runs on. Their shards wait for `start-without`, where 0.5.0 served.

**Why it stays.** In another history the fifth was cut off, and the three took the dead one back, committed with it, and returned on old copies. All four see the same in both, so a rule that serves in the first loses writes in the second.

**Test.** `OpenOutagesTest.fourOfFiveServeAfterThreeHaveCrashed` is expected to fail.
