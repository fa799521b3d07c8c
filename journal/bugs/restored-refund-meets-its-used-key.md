# restored-refund-meets-its-used-key

**Found by** a model's reasoning about the fix of [`restore-shifts-refund-fee`](restore-shifts-refund-fee.md), and then shown in the simulation. It was never released.

**How it showed.** After the backup a refund met a stored 500, and the cluster was lost. Sent again after the resume, it was rejected by the gateway and never made.
A pending refund that a lagging search hid read `failed`, although the gateway had it.

**Cause.** A refund's request now has its time in `metadata.terms`. The same refund therefore has another body in the restored cluster, and the gateway rejects that under the used key.
Leaving the time out wouldn't do, since the fee, the tax and the name of the API key can differ too.

**Fix.** A refund that starts in a restored shard is marked, and treated like [the capture of a restored leg](restored-leg-with-new-terms-is-declined.md). A rejection gives its key up, a search must show that nothing was made,
and the next attempt [skips the keys that may be used](resent-refund-fails-after-eight-keys.md). The rejection now counts as a sign that the lost cluster's copy ran, so that search needs a witness, as after a stored error.

**What failed.** The first version searched at once, and refunded twice in the test with a search that is 15 minutes behind. The feed vouched for it, since a pending refund has no row, and no canary was old enough to be due.
It now waits twice the promised lag. A second refund then needs a search that is over a minute behind, and shows the latest operations that the leader knows.

**Cost.** In a cluster that was once restored from a backup, a refund that the gateway rejects under any key fails after 51 to 54 s, which is up to 10 s later. At a gateway that promises no bounds and closes no keys, nothing changes.

**Test.** `RejectedAfterRestoreTest.aRefundThatMetStoredErrorsIsMadeAnew` and `aRefundThatTheLostClusterMadeGetsNoNewKey`.
