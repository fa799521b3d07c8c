# copies-from-before-upgrade-skip-current-node

**Found by** a model-run test of [the fix for two old disks](two-old-disks-look-healthy.md), on real processes. **Fixed.**

**How it showed.** Two folders were copied under 0.5 while the third node was out. After the upgrade, two nodes started on those copies before the third. They served at once, and what was confirmed since was lost.

**Cause.** A folder names its own level. Below that of 0.6, a running peer doesn't say that it vouches, so any peer's word excused a silent one.

**Fix.** Demanding that word would have stopped every restart beside a dead node during an upgrade. But the roll call's answer has said since 0.4 whether a replica takes part, so below the level of 0.6 that stands in for it.

**Cost.** A blackout beside a dead node needs `start-without` as soon as a node runs 0.6, and not only once all do.

**Test.** `OpenOutagesTest.copiesFromAnEarlierLevelWaitForTheCurrentNodeToo`.
