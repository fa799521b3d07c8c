# scattered-damage-is-repaired-slowly

**Found by** seed 810115 of `damaged-histories` on 0.5.0.

**How it showed.** A history was still damaged 60 s after the heal, though repairs went on.

**Cause.** A repair reaches only as far as the peer's own next damage. The scrubber then needed two steps, 2 s apart, to find the next damaged record.

**Fix.** After a repair, `Scrubber` takes those two steps without waiting.

**Cost.** Two more reads of 256 KB for each repair.

**Test.** `LongRepairTest.damageThatIsScatteredOverAllReplicasIsRepairedWithinAMinute`.
