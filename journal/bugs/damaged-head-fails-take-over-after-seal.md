# damaged-head-fails-take-over-after-seal

**Found by** a model-run test on real processes. **Fixed, and never released.**

**How it showed.** With one damaged head, the take-over of a trailing archive, or one with `--accept-data-loss`, sealed the cluster and then always failed.

**Cause.** [The check for an old snapshot](archive-tail-loss-is-unseen.md) read the heads after the seal. Only a complete archive has them read before it.

**Fix.** That check is left out for an archive that is known to lack its end, since a recovery follows anyway.

**Test.** `TroubledStoreTest.aTakeOverThatExpectsALossNeedsNoHead`.
