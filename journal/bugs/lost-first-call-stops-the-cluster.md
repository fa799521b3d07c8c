# lost-first-call-stops-the-cluster

**Found by** a model-run test of [the refusals after a restart](all-old-disks-deny-sales.md), which caused it.

**How it showed.** The first call to a new gateway was lost, and all nodes restarted. Every request then got 503, though all feeds were healthy.

**Cause.** The gateway couldn't show that call, so it [wasn't recognized](wrong-account-passes-identity.md), and its feed was never read.

**The fix of 0.6.** If the cluster has no row of such a gateway on record, an empty feed at its address may be read. Its calls still wait for `--confirm-gateway`.

**Cost.** Old disks beside another, empty account at that address can go unnoticed.

**What that left open.** If the lost call is a payout, it stays pending until an operator confirms the account. Take two histories with the same address and key. In one the request was lost. In the other it was paid,
its answer was lost, and the address now leads to an unused account. Both show an empty feed and an empty search, and closing the key shows nothing in either. Sending again pays twice in the second, and failing the payout lets it be paid again.
So the wait is the only right answer in both. Going on was the build before [that check](wrong-account-passes-identity.md), which `GatewayIdentityTest` fails.

**Since 0.7.** Fixed by [the stated account](../stated-account.md). The account is bound before any call, so a restart needs no open call to be shown, and the payout is sent again under its key.

**Test.** `UnusedGatewayTest.aLostFirstCallThereStopsNoOtherGateway` and `OtherAccountTest.aLostFirstPayoutAtAnUnusedGatewayEndsAfterARestart`.
