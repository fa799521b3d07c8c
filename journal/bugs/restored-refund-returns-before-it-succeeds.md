# restored-refund-returns-before-it-succeeds

**Found by** a model-run test of restores.

**How it showed.** A refund succeeded and failed late, both after the backup. The restored feed had `refund.returned`, without a seller, and then `refund.succeeded`. `capture.failed` likewise came before `checkout.completed`.

**Cause.** The feed's rows are read before the shop sends its requests again, and a failure that no saga knew had its event at once.

**Fix.** In a restored shard such a failure is saved without an event. It gets one, with its seller, after the resume, when the leader saves [how far it has told its failures](resolved-failure-row-is-taken-twice.md).
So does one that nobody sends again, since its shop may have heard only of the success.

The first try gave the event when the failure was posted. That was still too soon: a restored saga gets its failure at once, and has its own event only when the ledger has answered.

**A split** used to [announce the waiting failures that it gave away](split-in-restore-repeats-failure-events.md). From the level of 0.5 the parent hands them to the child, which announces them at the resume.
We first tried refusing the split until the resume. The recovery then never got there, since it waits for a child that is filling, and a backup can be taken in the middle of a split.

**The resume was too soon** for a request that is sent again only after it. Since 0.6 a failure's event follows its saga's at once, whenever that is sent again, and one with no saga waits for `recover --finish`.

**Cost.** The shop hears that late of a failure whose request it never sends again. No earlier deadline keeps the order, since until the finish such a request looks like one that is yet to come.

**Test.** `RestoredEventsTest.aFailureComesAfterWhatFailed`, `alsoIfThatIsSentAgainOnlyAfterTheResume`, `whichComesAfterItsSale`, and `aRefundThatNobodySendsAgainIsReturnedAtTheFinish`.
