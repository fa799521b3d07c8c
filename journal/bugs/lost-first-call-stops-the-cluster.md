# lost-first-call-stops-the-cluster

**Found by** a model-run test of [the refusals after a restart](all-old-disks-deny-sales.md), which caused it. **Fixed.**

**How it showed.** The first call to a new gateway was lost, and all nodes restarted. Every request then got 503, though all feeds were healthy.

**Cause.** The gateway couldn't show that call, so it [wasn't recognized](wrong-account-passes-identity.md), and its feed was never read.

**Fix.** If the cluster has no row of such a gateway on record, an empty feed at its address may be read. Its calls still wait for `--confirm-gateway`.

**Cost.** Old disks beside another, empty account at that address can go unnoticed.

**Test.** `UnusedGatewayTest.aLostFirstCallThereStopsNoOtherGateway`.
