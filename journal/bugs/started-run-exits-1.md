# started-run-exits-1

**Found by** a model-run test of the clients.

**How it showed.** `payout-run start` started its run, lost the nodes, and exited 1, as if nothing had been saved. The run paid every seller.

**Cause.** It followed the run with plain reads, whose failure is exit 1.

**Fix.** Once the run is saved, a failed read exits 3 and says that the run goes on.

**Cost.** None.

**Test.** `PaymentCommandsIT.aRunThatHasStartedAndCannotBeFollowedIsUnsettled`.
