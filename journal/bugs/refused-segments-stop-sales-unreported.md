# refused-segments-stop-sales-unreported

**Found by** a model-run test. **Fixed.**

**How it showed.** A proxy refused bodies over 1 MB. No segment was stored, the next change of leader stopped all sales, and neither the status nor the log said why.

**Cause.** A failure was shown only while the log or the lease was stuck.

**Fix.** Any call that has failed for five seconds is logged, and is a problem in `archive status` until it succeeds (`CallFailures`). `archive enable` also uploads one object of a segment's size.

**Test.** `TroubledStoreTest.uploadsThatKeepFailingAreReportedThoughTheLogGoesOn`, and `ReplacedArchiveTest.aStoreThatTakesNoSegmentsIsRefused`.
