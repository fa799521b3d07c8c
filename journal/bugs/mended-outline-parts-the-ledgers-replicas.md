# mended-outline-parts-the-ledgers-replicas

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** Under a disk budget, one bit flipped in a stopped node's outline, and 500 legs were released meanwhile. The node came back, mended the outline and led the ledger.
A confirmed balance of 500,000 then read 0, a payout that had read `failed` was paid, and `verify` passed.

**Cause.** A replica thins an outline only by a rule from before its own checkpoint, so a command may take a missing record for one that is done with. A peer's outline was thinned after commands that this replica had yet to apply.
Their sales were missing, so each release found nothing to release.

**The same mistake elsewhere.**

| Where | What happened |
| --- | --- |
| A checkout shard's deadlines | A missing parked record passed for a hidden one, so its challenge or hold never timed out |
| A replica that catches up by a copy | It takes the peer's outlines first, and may go on applying its own log |
| [A restore's cache](restore-cache-lacks-waiting-records.md) | Its outlines could be of a later state than the restore |

The other files that come from a peer are safe. Segments and records never change, and no read passes the replica's own end. An index is [cut at the checkpoint](cut-index-loses-rewritten-keys.md).
Three commands read a record only if it is at hand, and all go through `History.readIfAtHand`. Every other read that meets an absent record stops the replica.

**Fix.** An outline is [stamped](../stamped-outlines.md) with a log entry when it leaves the replica that made it. Until another replica has applied that entry, it fetches any record that the outline lacks.

**Cost.** A stamp has about 5 bytes, and the sale's path is unchanged. Each 512 KiB that is fetched costs the replica a stop and a replay, which was one stop in the test above.
If no peer and no store can give the record, the replica stays stopped until one can, and its peers go on.

**Why the tests missed it.** A simulated replica that has missed many entries catches up by a copy, which replaced the wrong state before anything compared it.

**Tests.** The suite `mended-files` damages or loses each kind of file just after such commands, and compares the replica's state at each entry that it replays. It finds the planted bug `peers-outline-trusted`.
`OutlinesTest` has the stamp's rules. The first test also passed with only the damaged node on the new build, and its peers on 0.7.0.
