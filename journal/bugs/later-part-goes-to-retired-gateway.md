# later-part-goes-to-retired-gateway

**Found by** a model-run test on real processes.

**How it showed.** A gateway was retired while a first part was with the bank, and the second then started there. At a closed account it hung, and blocked its schedule.

**Cause.** A later part started in the commit that settled the one before. `apply` can't see the cluster's settings, or a gateway's health and budget.

**Fix.** A later part waits for a step of `RunDriver`, which passes the `RunGate` like every other payout of a run. Its gateway is chosen again if that is retired or has been emptied. A retirement sees waiting parts, and gets 409. Each part costs one more commit.

**Test.** `DividedRunTest.theGatewayOfTheRestCannotBeRetired`.
