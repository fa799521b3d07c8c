# restored-challenge-captures-declined-leg

**Found by** the suite `lost-history`, at one seed of 103.

**How it showed.** In the backup a shopper had yet to pass 3-D Secure, and one leg's capture was already asked for. The shopper passed, the gateway rejected the capture, and the leg read `declined`. The restored cluster captured it.

**Cause.** A checkout that waits for its shopper goes on if the gateway shows only its hold, since a whole order that failed has a void. A leg that fails alone leaves none.

**Fix.** If the shopper has passed, such a leg ends `declined`, like any other whose capture was due and never made. The rest of the order goes on.

**Cost.** It is also declined if the shopper passed only after the cluster was lost.

**Test.** `RejectedAfterRestoreTest.aLegThatWasDeclinedAfterItsShopperPassedStaysSo`.
