# The whole-system simulation

**Problem.** The node passed every functional test and had never met a fault. A real-process fault run takes a minute,
tries one order of events, and can't be repeated.

**Choice.** Real `Server`s run unchanged in one thread, on simulated loops, disks, network and gateway. We didn't build
the cheaper option, a model of the replication alone, and that was right: most bugs below are in the glue around Raft.
The checks see only HTTP answers and the gateway's record. The one thing added to the product is `Node.inspect`.

- **A sync lets the world go on.** If disk tasks were atomic, nothing could be appended during an fsync, which is when
  group commit is interesting. A simulated sync runs the event queue from inside the call, and throws if the power
  went meanwhile. That needs no threads.
- **Each seed uses only some kinds of fault**, and draws sizes and durations by order of magnitude.
- **Steady clocks start anywhere**, also below zero.
- **Logged exceptions fail the run.** MicroRaft logs and swallows what its tasks throw. Bug 4 shows only that way.

A `faults` seed is about 25 simulated seconds and 40 requests for payments. The profile is flat: no method of ours has over 1%.
All figures here are from a shared machine with a load average of 40 to 200 on 32 cores.

## Bugs

Any change to the code changes what a seed does, so a seed is no regression test. Each bug has a test or a suite instead.

| | Bug | Found by | Fix | Kept by |
| --- | --- | --- | --- | --- |
| 1 | A candidate with a short log kept everyone else from standing, for good. | 27 of the first 1,500 seeds, and at the same time a real run | 4011c9c | `faults` |
| 2 | Two intact replicas waited for ever for an uncommitted entry that only a wiped disk had held. | 2 of 6,000 seeds | f654ae6 | `RestartRuleTest` |
| 3 | A refund got 404, "nothing saved", and was then made by a copy that the router had sent earlier. | 1 of 6,000 | f654ae6: it gets 504 | `RouterTest` |
| 4 | MicroRaft trims its log to a point before the entry that it was restored from, then reads empty slots. Such a leader can't serve a lagging follower. | 1 of 16 `busy` seeds | 5b147a4 | `ConsensusTest` |
| 5 | A node never got its leaders back if the steady clock was negative. Linux's never is. | `failover`, at once | 80cf87b | `failover` |
| 6 | A node without a replica took 2.1 s to find a new leader, since a follower sent it back to the dead one. | 1 of 500 `failover` seeds | 80cf87b; then the slowest of 1,500 took under 1.5 s | `RouterTest` |
| 7 | A damaged record read as a bad cursor. Worse, a cursor inside a record could read as damage, and the leader would delete its replica. | reading | 80cf87b | `HistoryTest` |
| 8 | A hole in the write-ahead log could splice two Raft logs. | reading | f654ae6 | `WalTest` |
| 9 | A wiped replica forgot that it lacked data if it restarted while catching up. | reading | f654ae6 | `RestartRuleTest` |
| 10 | After `--accept-data-loss`, an outbox that was ahead of its ledger waited for ever. | reading | 80cf87b | `LedgerTest` |
| 11 | A follower could stand for election within a lease that it had just renewed. | reading | 80cf87b | `close-calls` |
| 12 | The gateway's rate limit stuck if the steady clock was negative. | a search after bug 5 | 80cf87b | nothing |

No seed lost an acknowledged write or moved money twice for one request.

## Planted bugs

`scripts/plant-bugs.sh` replaces a few words in a temporary copy of one file. Seeds count from 1, on the code of the day.

| Bug | First failing seed | How it showed |
| --- | --- | --- |
| No fsync of the log | 2 | saved payments couldn't be read after a blackout |
| No fence | 85 | a deposed owner called the gateway |
| A new key on each retry | 1 | two authorizations for one checkout |
| No outbox dedup | 9 | a capture booked twice |
| No restart rule | 22 | MicroRaft threw |
| Acknowledgement before fsync | 776 | a refund without its reservation |
| History not synced before a checkpoint | 2 | a checkout never became final |
| Replaying a key that may be forgotten | 450 | two authorizations for one checkout |
| 503 while a copy of the write is about | 2 | a refused checkout was saved |
| 404 while a copy of the write is about (bug 3) | 384 | a refused refund was saved |
| Reads not confirmed by a majority | 1 of `stale-leader` | a deposed leader gave 404 for a saved checkout |

[The restart rule](restart-rule.md) and [fencing](fencing.md) have those of their parts. The last row was a blind spot:
4,000 random seeds missed it. MicroRaft deposes a leader that hears nothing at about the moment when another can be elected, and light traffic
rarely reads a fresh write in that gap. `stale-leader` holds the gap open: it cuts the leader off and holds up its
timers, saves a checkout through the successor, checks that the old leader still thinks that it leads, and reads there.
The real code passed 200 seeds, each time answering 200 once the cut had healed.

The longest run was seeds 1 to 100,000 of `faults`, on 0.2, with no failure. A seed took 40 to 80 ms of CPU on a 32-core virtual machine.

## Wrong guesses

- We expected safety bugs in the sagas. Five of the six bugs that seeds found were hangs or delays.
- 14,000 clean seeds looked like an answer. Bug 4 needs 2,048 log entries, and a `faults` seed makes far fewer. Three
  more bugs turned up as soon as there were suites with other shapes and other claims.
- The first check of balance reads was quadratic. It was invisible in `faults`, and took minutes for one `busy` seed.
- The first "long lease" bug changed a constant that the compiler had inlined elsewhere, so it planted nothing, and
  4,000 seeds rightly passed.
- Timers that fell due during a freeze always ran first on waking. Real loops may read their sockets first. Now it is drawn.
