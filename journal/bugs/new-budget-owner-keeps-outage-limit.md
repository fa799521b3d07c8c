# new-budget-owner-keeps-outage-limit

**Found by** a model-run test that recorded clients' requests under faults.

**How it showed.** The budget's owner died as a gateway's outage ended. The healthy cluster then refused 95% of its checkouts for 15 s.

**Cause.** The next owner went on from the last lease, which didn't say that its limit [was only that of a fault](recovered-gateway-stays-limited.md).

**Fix.** The lease says so. Taking every inherited limit for unconfirmed needed no new field, but 11 to 13% of the calls to a full gateway were then refused around a change of owner.

**Cost.** A number at the end of each lease, which nodes of 0.5 don't read.

**Test.** `RatekeeperTest.aNewOwnerDoesNotKeepTheLimitOfAFault`.
