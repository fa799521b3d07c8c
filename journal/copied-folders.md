# Copied folders, and the restart rule as a function

**Problem.** A node on a copy of its folder looked like one that had merely restarted, unless a peer remembered better. One survivor on a copy let
`start-without` lose every later write and exit 0. And the restart rule had eleven booleans and five callbacks, so only whole clusters could test it.

**The rule** is now `RestartRule.decide`, from a record of evidence to a verdict. `RestartRuleTest` enumerates its inputs. Each replica is restarted,
running, a snapshot, a copy, wiped, down or given up, with a log of any length, under each commit point of seven short histories of marks, with and
without a synchronous archive.

**What the enumeration found** in the first draft of the rule for copies, within a second. It didn't count an empty replica as doubted if a mark said that
it was out. But that replica may have returned and committed with the one that is now a copy, while the third still has the old mark. No story had that.
It also found a hole in the rule of 0.6.0: with three of five disks emptied, a lagging peer's old mark excused one of them, so the shard went on instead of halting.

**How to notice a copy.**

| Option | Outcome |
| --- | --- |
| Inode and change time of a file | Not built. `chown -R` changes that time, and Kubernetes runs it for `fsGroup`. A restart of all pods could then halt every shard |
| **Inode and time of creation** | Chosen. `cp -a` and `tar` change them, and a new name or new permissions don't. Writing over a file keeps both, so the seal is a new file every second |
| **A random id for the folder, beside its claim** | Built as well. It tells a folder that returns after another has held its place: see below. [A copy chooses a new one](bugs/original-returns-after-its-copy.md) |
| One file name for the seal | A power cut between the seal and its record doubts a sound folder. It is the planted bug `seal-replaced-in-place`. Two names take turns |

**A folder that returns.** We first left the id out, guessing that peers' memory of log positions covered this. It doesn't: a node announces its position only
once all its shards have caught up, and the first of them commits long before. With the id ignored (the planted bug `foreign-claim-ignored`), seed 5 of `copies`
lets `start-without` go on from the returned folder.

| Option | Outcome |
| --- | --- |
| Doubt a folder whose peers know a later claim than it saved | Not built. A node with a full disk must claim without saving, or its peers couldn't start. It would then doubt itself |
| Put the id in the claim's 24 random bits | Not built. Two clones that start in the same second would more often make the same claim |
| Treat the returned folder as empty | Not built. Two nodes that were started on empty volumes by mistake would stay halted after the right ones were put back |
| **Peers save each slot's folder, and the last claim of any other** | Chosen. The evidence stays with the peers until the folder has caught up, so no crash of the returned node erases it |

The first build saved a folder's id at its first claim, and so broke the cure for two emptied nodes: the folder that was put back was doubted because of an empty one that
had only halted. `double-loss` failed on half of its seeds. A new folder now announces itself only once its verdict is to start, which costs it one more round of probes.

**When to halt.**

| Option | Outcome |
| --- | --- |
| Only if every replica is doubted | Two copies beside a third that lagged lose what only those two had committed |
| **If most are doubted or given up, and one is a copy** | Chosen. Moving two of three folders at once now needs an operator, even if the copies are current |
| Trust an undoubted majority after some seconds | Not built. One snapshot beside a dead node would lose commits, and a snapshot keeps its seal |

No archive can vouch for copies, [not even a synchronous one](bugs/copies-from-before-a-switch-pass.md). A restore from a trailing one would lose more than current copies do, so `--accept-data-loss` is allowed for them, once
a log is known to reach the archive's end.

**Limits.** A file system without times of creation leaves only the inode to tell by. A copy from before level 0.7 has no seal. Nor is a copy noticed that is
less than a second old and is put back by a tool that skips unchanged files. Release 0.8 [narrows the first and the last](bugs/young-copy-synced-back.md).

**Cost.** Each second, one empty file is made and one deleted, on a worker thread, beside the file that was already written as often. It was [measured and cut](checks-that-can-fail.md#the-seal-and-simulated-syncs) for 0.8.

**A false alarm of the simulation's.** With the seal, at least three of 40 seeds of `decisions` and one of `node-health` called a healthy disk slow.
We first suspected that the seal was written by the log's thread, but it has its own. The simulation keeps blocked threads on one stack, so a sync
ends only after all that began during it, on any machine, and the seals had made those common. These two suites now keep syncs apart, with their
checks unchanged. That made most syncs free, so they are now [timed exactly](checks-that-can-fail.md#the-seal-and-simulated-syncs) instead.
