# search-misses-a-spare-hold

**Found by** a model-run test of failover. No money was wrong.

**How it shows.** An order fails over, and the hold that it left at the first gateway is voided. A search by the gateway's id of that hold, or of its void, says `"complete": true` and lists no checkout. A second hold at one gateway is missed likewise.

**Cause.** The search indexes the history, and a spare hold is never stored. The leader finds it at the gateway by the checkout's reference, and voids it from memory.

**Fix.** The leader commits a `SpareOperation` for each spare hold that it finds and for what undoes it, and the index
reads those. A hold is found once the cluster has learned of it. Asking the gateways after each miss was rejected: every
mistyped id would spend their budget.

**Cost.** A new kind of record, from the level of 0.6.

**Test.** `SecondGatewayTest.aSearchFindsTheHoldThatAFailoverLeftBehind`.
