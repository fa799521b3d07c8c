# restored-leg-with-new-terms-is-declined

**Found by** the black-box scenario `old-backup`, once it had legs that end alone.

**How it shows.** After the backup a leg's capture meets a stored 500, and the cluster is lost. After the resume the leg is captured for another amount. It ends `declined` after 45 s, and its shopper isn't charged. With the first amount it is captured.

**Cause.** The gateway still has the key, with the first request, and rejects another one under it. The stored error left no operation, so the restored cluster knows nothing of that key.

**It is open,** and no fix was built. A void skips the keys that the lost cluster may have used, but for a capture that key is all that keeps a held-up request of the lost cluster from charging twice, at a gateway that promises no bounds.
A fix would skip them only where the profile proves that no such request is left.

**Test.** `UntracedTest.alsoForAnotherAmount` is expected to fail.
