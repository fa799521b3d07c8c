# standby-confirms-what-a-restore-drops

**Found by** a model-run test of 0.5.0.

**How it showed.** Before `promote`, a standby confirmed a revocation, a hold, an adjustment and a callback. A second
take-over dropped them all.

**Cause.** Only checkouts' writes were refused there.

**Fix.** A standby refuses every write whose route doesn't declare `SERVES_IN_STANDBY`.

The first version also refused step 3 of the manual after a trailing archive's restore, as a later model-run test found.
A cluster that is known to have lost history therefore takes an admin's and finance's writes. Another restore of it
needs that step again anyway.

So this is **open** for a trailing archive, and
`OpenAnswersTest.aTrailingArchivesStandbyConfirmsNothingThatAnotherTakeOverDrops` is expected to fail. Moving that step
behind the promotion would end it.

**Cost.** Nodes of a lossless standby can be drained or removed only after its promotion, and it takes no backup.

**Test.** `RouteRulesTest.aStandbyRefusesEveryWriteButThoseThatItNeeds`, and
`GatewayResourceTest.oneThatATrailingArchiveLacksIsAddedAgainBeforeThePromotion`.
