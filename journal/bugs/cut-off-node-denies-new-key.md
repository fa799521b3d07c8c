# cut-off-node-denies-new-key

**Found by** a model-run test of 0.5.0.

**How it showed.** A key that had just been made got a final 401 at a node that had just been cut off.

**Cause.** That node's lease was still valid, so it trusted its list of keys.

**Fix.** An unknown key of the right form, and a suspended one, are refused only [on confirmed
settings](cut-off-node-rejects-saved-payment.md).

**Cost.** Such a 401 takes up to half a second.

**Test.** `TrueRefusalsTest.aCutOffNodeDeniesNothingThatWasAddedSince`.
