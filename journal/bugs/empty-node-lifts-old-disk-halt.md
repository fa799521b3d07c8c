# empty-node-lifts-old-disk-halt

**Found by** a model-run test of [the halt on a known old copy](start-without-on-one-old-disk.md), on real processes. **Fixed.**

**How it showed.** `start-without` halted the shards, as it should. The abandoned node was then started on an empty folder, as the manual says, and the halt ended. All 12 confirmed checkouts read 404, and all 12 sellers were paid twice.

**Cause.** A known old folder counted as lost only while a peer was given up, and any report from that peer took the order back.

**Fix.** It counts as lost whenever another replica is.

**Cost.** An empty disk beside a known old one now halts a shard of three, even if the third has everything. Two empty disks always did.

**Test.** `OpenOutagesTest.anEmptyReplacementDoesNotEndThatHalt`.
