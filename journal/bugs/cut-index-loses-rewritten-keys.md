# cut-index-loses-rewritten-keys

**Found by** a model-run test that damaged a node's files under load, with a disk budget. **Fixed** before any release had it.

**How it showed.** A node lost its index, took a peer's, and halted while it replayed its log, since a leg's balance seemed not to exist.
Where nothing throws, the replica would have gone on with another state than its peers'. A rebuilt replica could meet the same.

**Cause.** A peer's index goes further than this replica's checkpoint, so the copy is cut there. But a run held only each key's newest record between two of the peer's checkpoints.
A key that was written on both sides of the cut lost its only entry, and then looked new, or as it had been earlier.

**Why the tests missed it.** The unit test of the cut and the simulation's story both wrote each key once.

| Option | Outcome |
| --- | --- |
| Never cut, and index the last stretch from the history | Merged runs can start at the history's first byte, so this could fetch every evicted segment |
| Leave all of a key's entries in the table of recent keys | A busy key would make its neighbours' look-ups quadratic |
| **Keep the superseded entries in a list beside the table** | Each costs 16 bytes, as it already did in an index that is built from the history |

Runs that 0.6.0 wrote still lack those entries. In 0.7.0 it was only argued that no cut falls within them, since keys leave a replica's outlines only after its checkpoint has passed them. A peer's outline breaks that argument.

Since 0.8 a run's header says from which position it has every entry, and a merge keeps the latest such position. A header that doesn't say counts as having none, and earlier releases skip the field.
A run is never cut before that position. The replica gets those keys from its segments instead, which during an upgrade from 0.7.0 may need the store.

**Tests.** `KeyIndexTest.aPeersIndexThatIsCutBetweenTwoRecordsOfAKeyFindsTheEarlier` and `aRunOfAnOldReleaseIsCutOnlyAfterItsOwnStretch`, and the story `indexIsLostAmidRefunds` in `cache-stories`, which finds the planted bug `index-keeps-only-newest`.
