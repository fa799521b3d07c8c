# standby-confirms-what-a-restore-drops

**Found by** a model-run test of 0.5.0.

**How it showed.** Before `promote`, a standby confirmed a revocation, a hold, an adjustment and a callback. A second
take-over dropped them all.

**Cause.** Only checkouts' writes were refused there.

**Fix.** A standby refuses every write whose route doesn't declare `SERVES_IN_STANDBY`.

The first version also refused step 3 of the manual after a trailing archive's restore, as a later model-run test found.
The second let such a cluster take an admin's and finance's writes, which brought the bug back for it. It refuses them
again now, and the manual has that step behind the promotion. Nothing is risked by that, since no money moves and no
suspended credential works until later steps.

**Cost.** Nodes of a lossless standby can be drained or removed only after its promotion, and it takes no backup.

**Test.** `RouteRulesTest.aStandbyRefusesEveryWriteButThoseThatItNeeds`, and
`GatewayResourceTest.oneThatATrailingArchiveLacksIsAddedAgainAfterThePromotion`.
