# Scripts for the Raft bugs that random faults miss

**Problem.** A model's review planted ten textbook bugs in a scratch copy of MicroRaft. The simulation found seven within the
seeds that a build runs. The other three would have let a faulty upgrade of the library pass.

| Bug | Random faults | `raft-close-calls`, of the 15 seeds that a build runs |
| --- | --- | --- |
| A repeated append truncates the log | Seed 655 of `elections` | 5 fail |
| A vote from an earlier term counts | Seed 945 | 4 fail |
| An earlier term's entry commits by counting copies | Not in 2,700 seeds | 3 fail |

The last column is of the same three changes to a scratch copy of the library. The first is caught by the library's own
exceptions, before the script's check of saved work.

**Why they are rare.** Our wrapper keeps each state away.

- A follower ignores an append from before its commit index. So a repeat does harm only while two entries are uncommitted,
  which needs overlapped rounds. Our first script warmed up for 4 s and never had them: a leader remembers its quickest round for 10 s.
- A candidate stands again only after a refusal. Our first script only withheld votes, and waited for ever. Now the old leader
  refuses, since its log is longer.
- A new leader sends an inherited entry together with its own. Only its first, empty append is answered with the old entry alone.

**Options.** Playing figure 8 to the end, until a saved checkout is lost, needs an append that is cut between the two entries,
and so a megabyte in the log. The script checks the rule itself instead: the leader has applied nothing.

The project shadows no library, so `scripts/plant-bugs.sh` plants a bug of the same effect in the wrapper for each.
