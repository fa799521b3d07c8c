# verify-passes-a-prefix

**Found by** a model-run test of [a mended outline](mended-outline-parts-the-ledgers-replicas.md). **Fixed.**

**How it showed.** One replica of a ledger lacked 500 releases and led, and `verify` passed.

**Cause.** Under load the replicas' snapshots are of different moments, so it compared only the entries that both had. A replica that had left its last
entries out looked like one that lags. Nothing else compared replicas at all.

**Fix.** Each replica must apply the log as far as the snapshot with the longest history, and must then have all of its records, entries or not. Snapshots of
one log entry must have equal images. Replicas also [compare themselves](../replicas-that-differ.md), at the upgrade and while they run.

**Cost.** `verify` takes a checksum of each record, and fails a replica that stays behind for a minute.

**Test.** `PartedReplicasTest`, `MissedFundsTest` and `RecordSumsTest`. In every suite of the simulation, a replica that takes a peer for different fails the run.
