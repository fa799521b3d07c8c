# pending-captures-stop-shard

**Found by** a model-run test under load.

**How it showed.** The gateway kept one seller's captures pending in 6,000 orders of 50 legs. A minute later the shard logged a command of 37 MB, whose frame its peers refused. With one node down it stopped, and no restart mended it.

**Cause.** Reconciliation saved every row that had waited a minute whole, in one command.

**Fix.** Only 128 KiB of rows are saved whole, and the rows of open checkouts are [ticked off in the history](../bounded-reconciliation.md). The cluster also lets no command outgrow its packet.

**Test.** `MatchingBacklogTest.theRowsOfOpenCheckoutsNeitherFillACommandNorStopTheFeed` checks each command's size, and two more tests there cover a shard of 0.4. The simulation's `split-open-rows` suite ticks rows under faults and splits, and finds four planted bugs.
