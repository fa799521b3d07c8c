# restore-cache-lacks-waiting-records

**Found by** a model's reading of the code for [the like of another bug](mended-outline-parts-the-ledgers-replicas.md), and then shown in the simulation. **Fixed.**

**How it showed.** Under a disk budget, a drill filled a restore's cache. A take-over then used that cache with an earlier copy of the store. In the new cluster a 3-D Secure challenge never timed out.

**Cause.** The drill had outlined old segments by the rule of its own base, in which the challenge had ended. The second restore kept those outlines unless they went beyond its base's history, which under a real budget they seldom do.
So every new replica lacked a record that its state still needed. A pending sale with a time could be lost in the same way.

**Fix.** The cache notes the entry of the base for which it last made outlines. A restore that starts before that entry deletes them. A stamp in each file would not do, since the new cluster's log starts again at 1.

**Cost.** Such a restore reads the history again. So does one from a cache of 0.7.0, once, if it can't go on from its saved replay.

**Test.** `EarlierRestoreTest`. Its first form kept nothing local, and passed without the fix, since the later outlines then went far enough to be deleted.
