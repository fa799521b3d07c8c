# damaged-head-fails-take-over-after-seal

**Found by** a model-run test on real processes. **Fixed, and never released.**

**How it showed.** With one damaged head, the take-over of a trailing archive, or one with `--accept-data-loss`, sealed the cluster and then always failed.

**Cause.** [The check for an old snapshot](archive-tail-loss-is-unseen.md) read the heads after the seal. Only a complete archive has them read before it.

**Fix.** That check is left out for an archive that is known to lack its end, since a recovery follows anyway.

A synchronous take-over still read the head of every process that had ever run, and nothing mended those. So one that was damaged months ago would have cost a recovery.
Each sweep now reads the heads of the runs that have no shard's newest base, and replaces a damaged one with an empty one. The later leaders' heads count all that it did.
Like any other object that a restore needs, a head that is damaged in the last minutes makes the restore refuse before the seal.

**Test.** In `TroubledStoreTest`, `aTakeOverThatExpectsALossNeedsNoHead` and `aHeadThatIsDamagedAfterItsProcessHasEndedIsMended`.
