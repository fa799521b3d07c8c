# large-order-halts-its-shard

**Found by** a model-run test of the core.

**How it showed.** An order of 50 legs, each with ten funding sources of 64 characters, kept every stated limit. The shopper was charged. All replicas then halted with "a record is small", and did so again at each restart.

**Cause.** A finished checkout is one record of the history, which allowed 32 KiB. Funding and gateway ids of 255 characters both came after that limit was chosen.

**Fix.** A record may have 256 KiB. An order has at most about 48 KB, and its 102 operations add 85 KB if every character of their ids takes three bytes. Refusing such orders would have been simpler, but would have left a shard that has already committed one halted.
The fix waits for no feature level: a replica of 0.5 halts at such a record, as it always did, and goes on once its node is upgraded.

A page of events now also ends at 2 MiB for each shard, since a thousand such orders would be more than a shard may answer.

**Cost.** The search for the start of a damaged record reads 320 KiB at a time, where it read 128.

**Tests.** `LargestOrderTest`, `LargeEventsTest`, and `HistoryTest.theLargestRecordIsReadInEveryWay`.
