# failed-outside-refund-never-reconciles

**Found by** a model-run test of the late-fact fixes. It is another form of [overdrawn-after-late-failure-passes](overdrawn-after-late-failure-passes.md).

**How it showed.** A refund that was made by hand at the gateway failed, and both rows became breaks. `reconcile` then called a gateway that held 0 overdrawn, and its own feed differed as a file. With a capture, a real overdraft passed.

**Cause.** A gateway's balance and the file's check knew only the failures that are late facts, and none that had become a break.

**Fix.** `FailureTotals` adds the breaks of failures' rows too. `FileCheck` accepts a failure's row from a break too, and leaves that break's entries out.
It also keeps every failure's row of an id, so that a second can't hide the first.

**Cost.** A new leader reads its shard's breaks once, and `reconcile` waits for it. A file's check reads the breaks whenever anything differs.

**Test.** `BreakResolutionTest.aFailureWithoutOneOfTheClustersReferencesCountsOnceInItsGatewaysBalance`, `MatchingTest.aFailureThatIsABreakCountsInTheGatewaysBalance` and `FileCheckTest.aFailureThatIsABreakIsLeftOutToo`.
