# copy-from-before-seals

**Found by** a model's reading of [the seal](../copied-folders.md). **Open.**

**How it shows.** All nodes start on file copies that were taken under 0.6. They go on, and writes after the copies are lost.

**Cause.** Those folders have no seal, and look just like folders that were stopped for the upgrade.

**Considered.** A copy's files were created after the time of day that `last-time` holds, and an original's were not. But that rests on two clocks, and misses a
young copy. Nor could the node act on it: at level 0.6 a report can't say that a folder is a copy, and the level rises only once the shards have started.

**Test.** `YoungCopyTest.copiesFromBeforeThereWereSealsHaltTheShards`, which is expected to fail.
