# `archive trail` waited for a shard that had no leader

**Found by** a model's reading of the fix for [sole-sale-proves-no-switch](sole-sale-proves-no-switch.md). **Fixed.**

**How it showed.** All nodes answered, one shard had no leader, and the archive's state stayed `opening` until it had one.

**Cause.** A node forgets its gates' reports when the setting changes. So a missing report could mean a gate that had yet to open, or no gate, and `ArchiveStatus` guessed which by whether any node was silent.
The guess also erred the other way: beside a silent node, it waited for no gate that had yet to report.

**Fix.** Each node records which gates it has, and reports one that has yet to open as such. The state is `open` once every node that answers follows the setting and has no such gate.

We didn't record the gates in the directory. That would add a commit to each election, and the record of a leader that died would need the same guess.

**Cost.** None on a payment's path. A node that doesn't answer isn't waited for, and a node of 0.7 doesn't list a gate that has yet to report. In both cases a sole sale in that moment may wait for the next, as before 0.7.0.

**Test.** `LeaderlessSwitchTest`. `MissedSwitchTest.aSoleSaleRightAfterTheSwitchIsEnough` still holds the other side.
