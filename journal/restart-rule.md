# The restart rule

**Problem.** Raft assumes that a disk keeps what it synced. A wiped or restored disk breaks that, and the replica can't
tell. It then helps to elect a leader that lacks a committed entry.

**Options.**

| | Cost | Outcome |
| --- | --- | --- |
| Plain Raft | none | Fails at seed 22 of `faults`. The design's prototype lost writes in two thirds of the seeds that damaged a disk. |
| Treat only an empty disk as damaged | none on a normal restart | Not built: it misses old disks, and a log that was cut at a flipped bit. |
| Remove the member and add it again | an operator, and membership changes | Not built: MicroRaft 0.9's changes diverged in 80 of 4,000 prototype seeds. |
| **Assume damage at every start** | one node down and a second restarted stops their shards | Chosen. |

At each start a replica asks both peers for their term and last log position. It takes the higher term as one in which
it has voted, and the further log as its *floor*. Until its own log is there, it supports only candidates at the floor.
Since every start is treated as an old disk, recovery may also drop everything after a damaged log record.

**Each part removed**, with `scripts/plant-bugs.sh` on the `elections` suite:

| Removed | First failing seed | How it showed |
| --- | --- | --- |
| Waiting for both peers | 1 | a saved checkout was gone |
| The floor | 21 | MicroRaft threw |
| Lowering the floor | 176 | no leader 60 s after the heal |
| Counting the vote as spent | 1,854 | MicroRaft threw |
| Taking the peers' term | none in 2,500; 10 of `close-calls` | one term had two leaders |
| The nonce | none in 2,500; 5 of `close-calls` | a saved checkout read as 404 |

The last two guard against a vote or a report that is held up across a wipe. Random faults never lined that up, so
`close-calls` scripts it.

**What failed.** The first version never lowered the floor while a peer was damaged, in case that peer had taken a
committed entry with it. But an *uncommitted* entry can be on one disk only. If two replicas take it as their floor and
that disk is then wiped, they wait for ever: 2 of 6,000 seeds. With one damaged replica the other two are intact, so
lowering is safe. It now stops only when two are known to be damaged (f654ae6).

"Damaged" first meant "started with an empty log". A wiped replica that had fetched a few entries and restarted then
passed for intact, and a second wipe wouldn't have halted the shard. Now a replica records the seat in which it last
reached a floor, and is damaged until it has that record.

[Quorum marks](quorum-marks.md) later lifted the wait for a dead peer.

**What it can't do.** Two old copies at once look like two healthy replicas. [Five replicas](five-replicas.md) survive that, and [a third that is up](bugs/two-old-disks-look-healthy.md) is heard.
