# restart-during-repair-stops-shard

**Found by** a model-run test of the core.

**How it showed.** A node was restarted while it waited for its peers' records. After the repair it never got ready, and with two such nodes some shards never had a leader.

**Cause.** A replica that waits for a repair saves its whole log in a checkpoint, which didn't say how much of it was committed. At the next start MicroRaft was given thousands of entries as pending, more than its ring holds.
It ended itself and only logged that.

**Fix.** The checkpoint's lineage ends at the last entry that is known to be committed, and a start applies up to there. The ring is sized for whatever is left, which also opens folders that 0.3.0 left in that state.
If the library fails to start or ends itself, the node stops with the error.

**Cost.** None. The checkpoint keeps its form.

**Test.** `LongRepairTest`.
