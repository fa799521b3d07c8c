# slow-receiver-never-catches-up

**Found by** a model-run test of the clients, as a lead, and then in simulation.

**How it showed.** A receiver handles ten requests a second, one after another. After a burst of 1,000 events, with five new ones a second, it was still flooded with repeats 14 minutes later.

**Cause.** One answer in time opened every shard's whole window again. The receiver's queue then outlasted the 15 s, so it handled each request in vain, new events too.

**Fix.** After a run of timeouts, retries start from one at a time. Their window grows with each answer that takes under 7.5 s, and shrinks with each slower one.
We first let it grow until the next timeout. That still never caught up, since each overshoot lost as many events as the round had delivered.

**Cost.** A receiver whose every answer takes over 7.5 s gets its retries one at a time from each shard.

**Test.** `SlowReceiverTest.itCatchesUpWithABurstWhileSalesGoOn`.
