# restored-whole-capture-is-declined

**Found by** a model-run test of [the fix for a leg's new terms](restored-leg-with-new-terms-is-declined.md).

**How it showed.** After the backup one leg's capture met a stored 500. After the resume the whole order was captured. The gateway rejected that leg's call, and the order was undone as `capture_declined`.

**Cause.** A whole capture has the same key as a leg's, with another body. The fix gave a new key only to a leg that is captured alone.

**Fix.** It now covers every capture of a restored hold.

**Cost.** The same few seconds, for a whole capture that the gateway rejects under any key.

**Test.** `RejectedAfterRestoreTest.theWholeOrderCanBeCapturedInstead`.
