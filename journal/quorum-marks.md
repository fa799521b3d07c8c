# Restarting while a peer is dead

**Problem.** Under [the restart rule](restart-rule.md) a replica starts only after both peers have answered. So one dead
node and a routine restart of another stopped their shards, and the directory too, which `cluster remove` needs.

| Option | Outcome |
| --- | --- |
| Start on one peer's word | Loses a commit that only the dead node and the restarted one's lost past held. Planted as `one-report` |
| A note on disk after a clean stop | Not built: an old copy of the disk has the note too |
| **Marks in the log that take the silent replica out of the quorums** | Chosen. Once it is out, every commit is on both survivors, so either one's word is enough |
| **An operator's command, where it wasn't out** | Chosen too. The survivors can't tell a harmless restart from an old disk |

A slot goes `in`, `leaving`, `out`, `returning`, `in`. `QuorumMark` has the argument. A mark is an entry of its own, and
one that says "all in" takes no bytes in checkpoints, copies and reports, so those keep their old form.

**When.** After 11 s of silence [to all its peers](bugs/bad-link-then-one-crash-stops-shards.md), [even while another replica waits to stop](bugs/clean-stop-beside-slow-node.md). The price is that a replica that is out can't
stand in for a survivor that dies, so it is taken out late and put back at its first answer. It is
longer than a restart, and well within the minute after which a restart must be safe. It was first 20 s, the figure that the manual promises.
The independent check then crashed a third node of five 21 s after two had died, and every shard stopped. The two are taken out one after the other, and
each new leader started the count again.

**Each rule removed,** with `scripts/plant-bugs.sh`. The `absences` suite stages each letter by letter. For the three rules
about moves it checks that the new host waits, and doesn't play the loss to its end. Seeds are those of the day's code.

| Removed | Seed | How it showed |
| --- | --- | --- |
| `leaving` before `out`; only `out` excuses | 6; 6 | a term had two leaders |
| Its acknowledgements, or its vote, don't count | 1; 1 | only indirectly: a script about moves didn't go as planned |
| It doesn't stand | 7 | a term had two leaders |
| One's own disk excuses nobody | 3 | a saved checkout was gone |
| `returning` before `in` | 15 | the same. 50 seeds missed it until the script let the return finish before its write, and kept a longer log |
| A new host waits; the witness is in; the old host is in | 1; 2; 1 | the new host started |
| `out` excuses; checkpoints keep the mark; a stop waits for it (`dead-peer`) | 10; 46; 23 | no service after the restart |

**What the rules alone didn't cover,** found by reasoning before the first run:

- *A replica that is out gets no entries.* A leader sends before its own fsync. After a power cut the mark could be on that
  replica alone. It would have the longest log, and so be everyone's floor, yet not be allowed to stand.
- *So it has to be told that it is out.* It would otherwise pass for current, and the planner would move another seat.
- *A wiped disk isn't a new host.* A new host must wait until the other seats are in. A wiped survivor that did so would
  wait for ever, since nobody can be put back in without it. The placement tells them apart: a move is cleared only once
  its seat has been filled.
- *A survivor dies while a peer is out.* The operator's command also overrules the mark then.

**After a forced start on an old disk** the abandoned node may hold applied entries that the others have overwritten. Raft
takes applied entries to match, so it would diverge silently: `forced-loss` showed differing histories at seed 1. The
forced start skips 1,000 terms, and the mark names where its leader's log ended, so the returning replica can tell. The
check of lineages at start, built at the same time, usually refuses such a folder first.

[Five replicas](five-replicas.md) can have two out at once.
