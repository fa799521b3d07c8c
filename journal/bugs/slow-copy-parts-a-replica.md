# slow-copy-parts-a-replica

**Found by** a model-run test on real processes, after [outlines got stamps](../stamped-outlines.md). **Fixed.**

**How it showed.** Under a disk budget, one running node's folder was copied file by file. Between the ledger's checkpoint and its outlines, 300 legs were released and an outline was thinned.
Started on that copy, the replica stayed `catching_up` with no error in its log. In a variant it read `current` and led, with a wrong stretch of history. No client got a wrong answer.

**Causes.** There were two.

1. Only an outline that went to a peer had a stamp. We took a replica's own to be no later than its checkpoint, which holds for a crash and not for a copy. So the replay dropped the releases, [as over a peer's outline](mended-outline-parts-the-ledgers-replicas.md).
2. The wrong replica was behind, so its tallies and its peers' had no stretch in common, and [nothing compared them](../replicas-that-differ.md). Its copy asked for the history from its own end. Inside a peer's record that was refused, and tried again for ever.
   At a record's start, about once in 50, the right history was joined to the wrong one.

**The other files.** A replica that opens deletes the segments and outlines beyond its checkpoint, and builds an index again that is newer. Its replay writes the later records again. The new story has all of these from later than the checkpoint.

**Fix.** Every outline is stamped with the checkpoint's entry when a replica makes or thins it. And before a copy adds to a history, `Seam` checks that the source has its last record.
If the two have other records, nothing is copied, and `Agreement` decides as for any replicas that differ.

| Option for the second cause | Verdict |
| --- | --- |
| Compare after a copy has failed | It misses the copy that succeeds at a record's start |
| Compare beside the copy, and decide at its end | A right replica would by then have a wrong source's records beyond its end, and its next copy would go on after them |
| A whole `Comparison` before each copy | It adds several round trips while a shard may be waiting for this replica |
| **Fetch the last record beside the copy's first question, and search only if it doesn't match** | Chosen |

**Cost.** Neither was timed, and the sale's path is unchanged. An outline has about 5 bytes more. A command that meets a record which has left now checks the stamp against the terms of the log, 1,024 at most.
A copy onto a history that isn't empty fetches one more piece of up to 512 KiB, and waits for two reads of its own disk.

**Limits.**

- An outline that a release before 0.8 has thinned has no stamp until it is thinned again, and is trusted. A slow copy that was made under such a release can still part a replica, and only the second fix meets that.
- A copy doesn't wait for the check if the source has outlined the replica's end, since that may need the store. A wrong stretch may then stay.
- Records that differ before the last one, and have kept their lengths, pass the check.
- A replica that is moving in has no `Agreement`. If its old folder differs, it refuses each copy with a warning, until that folder is emptied.

**Tests.** The last story of `mended-files` starts a node on such a copy, and finds the planted bug `own-outline-unstamped`. `PartedReplicasTest.aWrongReplicaThatIsBehindIsReplacedAndNotAddedTo` passed 16 of 16 seeds, and 1 of 16 without the check.
