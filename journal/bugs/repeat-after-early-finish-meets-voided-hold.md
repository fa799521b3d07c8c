# repeat-after-early-finish-meets-voided-hold

**Found by** a model's reading of the code.

**How it showed.** A restore lost a manual order of which one leg was captured. `recover --finish` ran before `open-payouts`, and voided its hold. The order was then repeated, and came back `authorized`, so its shop could ship the other leg and never be paid.

**Cause.** Such an early finish leaves the search on for the payouts' sake, and orders were still recovered through it.

**Fix.** From the finish on, the repeat gets `old_era`, as the manual says. One that names the new era gets `id_reused`. The shard's leader decides that, and the finish answers only once every node knows of it, so that no order is recovered while its hold is being voided.
The capture stays a break, as it does after any other finish.

**Cost.** The finish gets 504 while a node that could work on doesn't answer, as the resume does.

**Test.** `UntracedTest.andAnOrderThatIsRepeatedAfterAnEarlyFinishDoesNotTakeItUp`.
