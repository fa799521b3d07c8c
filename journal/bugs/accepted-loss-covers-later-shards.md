# accepted-loss-covers-later-shards

**Found by** a model's reading of this project's manual and journal.

**How it showed.** By reading. `--accept-data-loss` with a logged name let every shard of the node go on, also one that was lost after that line.

**Cause.** The name stood for the node's run, and not for what had halted.

**Fix.** Before a halt is logged, the shard and the end of its furthest log are saved with the name. Halts found within 3 s share a name, and a later one gets the next. A name covers its own halts and those before,
and only while some replica's log still reaches that end.

**Cost.** A sync before each such line. A name that 0.3.0 logged accepts nothing in this build, which logs a new one. A node that was the survivor of one shard and a victim in another may need a second round.

**Test.** `LossConsentTest` and `RestartRuleTest.anAcceptedLossCoversNoGreaterOne`. `double-loss` and `DamagedDataIT` go through the real names; the latter waits for each shard's.
