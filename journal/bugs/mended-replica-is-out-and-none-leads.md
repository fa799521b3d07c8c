# mended-replica-is-out-and-none-leads

**Found by** a model-run test of [the mending of logs](damaged-logs-halt-needlessly.md), which caused it. It was never released.

**How it showed.** n3 was out. After a power cut n1 was empty, and n2 had a hole. n3 mended its log from n2's, the halt ended, and 24 of 25 shards then had no leader. `--accept-data-loss` changed nothing.

**Cause.** n3 had spliced in the marks that take it out, so it couldn't stand. Its log was the others' floor, so they supported nobody else, and with no leader they couldn't get its entries.

**Fix.** The mending was undone.

**Cost.** The shard halts, as it did before, and accepting the loss lets it go on.

**Test.** None of its own, since the code is gone. `LostLogTest` and `damaged-logs` have the halt.
