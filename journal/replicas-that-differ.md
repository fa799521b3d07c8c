# Replicas that differ

**Problem.** In 0.7.0 [a mended outline](bugs/mended-outline-parts-the-ledgers-replicas.md) made one ledger replica leave 500 releases out. It led, a
confirmed balance read 0, and nothing noticed. Fixing that cause mends no folder that differs already, and guards against no other cause. A false halt
would be worse than the bug, and the sale must pay next to nothing.

## Noticing

| Option | Outcome |
| --- | --- |
| A digest of the image at the same log entry | Not built for running replicas. It grows with the state, and followers take their images at other entries. `verify` compares images when its snapshots are of one entry |
| A fingerprint in the log, checked by `apply` | Not built. It needs the new level, so it can't guard the first election of an upgrade, and the leader never learns the result |
| The digests of sealed segments | Not built. Sealing lags by 32 MiB to 4 GiB |
| Followers read the leader's newest records now and then | Not built. Each fetch makes a lazy follower catch up, and a sample misses a record that keeps its length |
| **A running sum of the records' checksums, told each second** | Chosen. The checksums exist already. The sum is kept at every 4 KiB of the history, so it needs no log index and no catching up |

A sum only gives a reason to compare. The verdict is always a `Comparison`'s, which accepts two facts: other intact records at one position, or a shorter
history at a log index that is no lower. It reads through the fetches that 0.6 already answers, so it runs at the first start of the new build, against
old peers, before that replica may lead. It halves its way to the fork, and equal histories cost it one piece from their end.

**Cost.** Each record takes a multiplication and an addition, and each replica 16 KiB and one small message a second to each peer. The sale's
capacity was not measured again, since the machine was shared. Below the new level, a replica that starts leads only once it has compared itself with
every peer, or has waited 8 s for a silent one.

## Deciding

| Option | Outcome |
| --- | --- |
| A vote | Wrong. On 0.7.0, emptying one folder under the wrong leader gave two wrong replicas of three |
| Each replica's own check of its journal | Useless. The wrong books balance, and passed `verify` |
| The longer history | A guess. The wrong one catches up as soon as it releases the funds by their time |
| Replay the archive from an old base | Not built. The wrong leader wrote those bases, and the old log is deleted |
| **The first records after the fork** | Chosen for the ledger: see `MissedFunds`. Only a replica that had the command and found the sale can have written a release. In 1,000 random histories it named the wrong replica whenever they parted. With a clock that goes back it may find no proof, but never named the right one |
| **Replay the log from the checkpoint** | Chosen for all else, where no checkpoint has the fork yet. Each replica first copies its records from the fork on to `set-aside/`. A passing fault then goes away |

Otherwise the shard halts. The dispute is marked on disk, and only a comparison ends it, because a silent peer would otherwise lose by a vote.

A wrong replica goes on voting and storing the log, which isn't in doubt. It may even be elected, if only it has every commit, and then hands over.
Setting it aside takes its log too, so wrong replicas go one at a time, and only while all their peers are sound and a right one leads.

## What failed

- **A peer that lags first counted as agreeing.** After all nodes had restarted, the right replicas had yet to apply the releases, and the wrong one led.
  That failed 6 of 96 simulated upgrades. A peer must now have applied as much of the log, or have matched beyond the old end of the history.
- **Tallies miss a replica that is far behind.** So [each copy first checks](bugs/slow-copy-parts-a-replica.md) that its source has the replica's last record.
- **We took the log for clean.** But a wrong leader commits positions of its own history: reconciliation's progress, and how far releases were told. Every
  right leader then broke an invariant and stepped down, for ever. Both now go back to the start of the record there. Reconciliation may meet a
  payout twice, which shows as a break.
- **We forgot the archive.** A wrong leader's segments end inside the right history's records. On real folders the next leader took that for damage, and
  mended its own history from the wrong replica. It now reports the archive instead, and takes nothing from a peer that differs. Writing the
  archive's segments over was not built, since the wrong replica's evicted history is only there.
- **0.7.0 does that too,** during the hand-over after SIGTERM. In one run it damaged the only right replica, which met that damage at its next start. So an unloaded peer is
  now compared as well, and an operator who suspects the bug should kill all nodes at once.

## Limits

- [If every replica is wrong](bugs/every-replica-has-the-wrong-state.md), none differs.
- A checkout shard has no proof but the replay.
- A difference in the image alone shows only in `verify`, or once it changes a record. An old one that changed no length shows only in `verify`, or by
  the ledger's seals.
- A wrong leader can serve for the second or so until the next sums, and for as long as the right replicas are down.
- If no checkpoint has a wrong state of 0.7.0, the new build's replay mends it without a word, and sets nothing aside.
- Under a wrong leader, webhooks' saved positions don't fit either. Deliveries then start over, and a stretch of the retry backlog may be dropped.
- What a wrong leader has answered stays answered. A payout that it showed as failed is paid by the right state.
