# resent-refund-fails-after-eight-keys

**Found by** a model's reading of the journal.

**How it showed.** A refund meets a stored error under more than eight keys, and the cluster is lost. Made anew after the resume, it fails, although the gateway is well.

**Cause.** The gateway rejects its new body under each key that the lost cluster used, and it skipped only eight. So did the capture of a restored leg.

**Fix.** Once a key is rejected and proved dead, the next attempt's number comes from the time, in tenths of a second. A larger fixed step would have met the keys of an earlier restore of the same backup.

**Cost.** Such an attempt has a number of nine digits. It waits for the level of 0.6.

**Test.** `RejectedAfterRestoreTest.howeverManyKeysItHadSpent`.
