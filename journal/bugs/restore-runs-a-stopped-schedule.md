# restore-runs-a-stopped-schedule

**Found by** a model-run test of the operator's tools.

**How it showed.** A schedule was stopped after the backup, and its time passed. The restored nodes started its run at once, before the operator could stop it again. Nothing said so, and `recover --resume` paid every seller.

**Cause.** A run's steps waited for the resume, but its start didn't.

**Fix.** No scheduled run starts before the promotion, and `recover` names the runs that resuming would pay. Starting them only at the resume would leave no time to cancel one that finance had canceled in the lost cluster.
Passing over the missed times would leave sellers unpaid for a whole period.

**Cost.** None.

**Test.** `RepeatedFinanceTest.aScheduleThatIsStoppedAgainBeforeThePromotionPaysNobody`, and `RecoverCommandTest.theRunsThatResumingWouldPayAreNamed`.
