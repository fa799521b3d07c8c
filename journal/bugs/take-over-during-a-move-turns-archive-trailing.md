# take-over-during-a-move-turns-archive-trailing

**Found by** a model-run test on real processes, before any release had it. **Fixed.**

**How it showed.** A take-over from an archive that was being replaced gave a cluster whose archive trailed.

**Cause.** The old store last heard of the stage in which uploads end, which had only ever led to a trailing archive.

**Fix.** A restore goes by the archive that was about to begin.

**Test.** `ReplacedArchiveTest.theOldOneRestoresWithARecoveryUntilTheNewOneIsOn`.
