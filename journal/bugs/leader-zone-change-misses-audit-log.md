# leader-zone-change-misses-audit-log

**Found by** a model-run test of 0.5.0.

**How it showed.** A quick change of a setting took effect with no record.

**Cause.** The node's old copy said that the value was in effect already, and the write didn't depend on that copy.

**Fix.** `configure` is a revision of the setting that it changes, so the directory refuses an old reading.

**Cost.** None.

**Test.** `TrueRefusalsTest.aChangeThatLooksDoneByOldSettingsIsAudited`.
