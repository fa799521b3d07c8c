# restored-leg-with-new-terms-is-declined

**Found by** the black-box scenario `old-backup`, once it had legs that end alone.

**How it showed.** After the backup a leg's capture met a stored 500, and the cluster was lost. After the resume the leg was captured for another amount. It ended `declined` after 45 s, and its shopper wasn't charged. With the first amount it was captured.

**Cause.** The gateway still has the key, with the first request, and rejects another one under it. The stored error left no operation, so the restored cluster knows nothing of that key.

**Fix.** When the capture of one leg of a restored hold is rejected, its key is given up at once, and a look-up must show that the hold has no such capture. The next attempt then skips the eight keys that the lost cluster may have used.
Skipping them from the start, as a void does, would have been simpler. But the first key is all that stops a second charge if the restore's search had missed a capture.
At a gateway that promises no bounds a request of the lost cluster may still run, so the key is kept and nothing changes.

**Cost.** Such a leg that the gateway rejects under any key is declined a few seconds later.

**Test.** `RejectedAfterRestoreTest.aLegWhoseCaptureMetStoredErrorsIsCapturedAnew`, and the two tests after it.
