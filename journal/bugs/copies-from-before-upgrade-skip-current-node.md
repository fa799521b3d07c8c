# copies-from-before-upgrade-skip-current-node

**Found by** a model-run test of [the fix for two old disks](two-old-disks-look-healthy.md), on real processes. **Open.**

**How it shows.** Two folders are copied under 0.5 while the third node is out. After the upgrade, two nodes start on those copies before the third. They serve at once, and what was confirmed since is lost.

**Cause.** A folder names its own level. Below that of 0.6, a running peer doesn't say that it vouches, so any peer's word excuses a silent one.

**What is left to try.** No fix was built. Demanding that word at once would stop every restart beside a dead node during an upgrade. But the roll call's answer has said since 0.4 whether a replica takes part, and could stand in for it.

**Test.** `OpenOutagesTest.copiesFromAnEarlierLevelWaitForTheCurrentNodeToo` is expected to fail.
