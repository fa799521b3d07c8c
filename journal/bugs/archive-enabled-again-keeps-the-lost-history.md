# An archive that was enabled again restored the history that had been given up

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** The nodes went on from copies that were older than the archive, by an accepted loss. The archive was enabled at the same store, and read "on". A take-over then restored the lost history, and 20 of 20 orders that had been confirmed since read 404.

**Cause.** A cluster keeps its id when it accepts a loss, and its settings had gone back. So it used the same epoch again, and a restore takes the highest numbers in it. A new epoch wouldn't do either, since all epochs share the history's segments.

**Fix.** A store is refused if it has an epoch of this cluster that the settings don't know of.

**Test.** `ArchiveFloorTest.aStoreWithHistoryThatTheClusterHasLostIsRefused`.
