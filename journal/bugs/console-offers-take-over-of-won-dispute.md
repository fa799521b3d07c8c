# console-offers-take-over-of-won-dispute

**Found by** a model-run test of the console.

**How it showed.** Of two disputes on one capture, one was won. Its row still offered "Take over".

**Cause.** The page asked only whether the leg had anything charged back.

**Fix.** It pairs the capture's wins with its chargebacks by amount, as the ledger does. Of two equal disputes that are open together, neither reads as won until both are. A chargeback that is over five pages back among its seller's facts goes by the leg alone.

**Cost.** Up to four more reads for an old chargeback.

**Test.** `console/test/statements.js`: one that was won beside another.
