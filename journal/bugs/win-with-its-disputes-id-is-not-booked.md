# win-with-its-disputes-id-is-not-booked

**Found by** a model-run test on real processes.

**How it showed.** An adapter gave a won dispute its chargeback's id. The callback got 204, the seller got nothing back, and a break opened.

**Cause.** A late fact was known by its owner and id, so the win passed for a repeat.

**Fix.** From level `V0_6`, whichever of the two comes second gets a key of its own. Every other key and event id stays as it is.

**Test.** `ForeignRowsTest.aDisputeAndItsWinMayShareTheirId`.
