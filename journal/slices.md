# Turns that don't grow

**Problem.** A loop that stays in one turn for 700 ms loses its leaders, and their successors meet the same work. Three bugs had this cause: [taking a backlog over](bugs/slow-gateway-then-no-leader-lasts.md), [the stuck lists](bugs/stuck-list-readers-stop-the-sale.md) and [the comparison](bugs/comparison-deposes-each-leader.md).

## One way to slice

`Slices` runs 512 steps or 2 ms of a job, and sets a timer for the rest. It must be a timer, since Netty runs its own tasks for up to a second before it reads its sockets. The count ends a slice in the simulation, and the time does where steps are dear. The first slice runs at once, so small jobs behave as before.

Our first use of it was wrong. Each 20 ms of paused calls got a job of its own, so a loop that was behind ran a hundred slices in one turn, for over 200 ms. `SlicedQueue` gives such bursts one job.

A gateway's answers come one by one from the sockets, and reading a clock for each would cost the sale. `Bursts` only counts them. We didn't limit the sockets that a turn reads, since the peers' sockets would wait in the same line.

## Taking over while serving

| Design | Verdict |
| --- | --- |
| Serve nothing until all is inherited | Simple, but each change of leader would stop the shard for seconds |
| Copy the state, and inherit from the copy | It doubles the largest backlog's memory |
| Inherit inside each look-up of a saga, or of a call | Exact, but a read of the state would have side effects, and during `apply` a saga is half changed |
| **Walk the keys, and take a saga out of turn when a request names it** | Chosen |

The walk remembers the calls that the new leader has opened itself, and skips them. A late inheritance only makes a key older and a proof longer. Three things speak for all calls, and wait for the walk's end: the dates of open calls, a recovery's status and ticks, and the lists.

Giving up mirrors that. The term ends at once, so nothing more is sent, and a call to which something happens is given up ahead of its turn. Without that, a proof that ended after the term could have been passed on.

We stretched both walks to several milliseconds a saga, cut batches to three commands, and ran 25 seeds of each of 17 fault suites. That showed one failure, [which occurs without the stretching too](bugs/restored-shard-awaits-a-needless-comparison.md).

## What each step gained

Three nodes of one core sold carts of 50 legs at 2.5 times their capacity, at a gateway that took 8 s. The machine was shared with other work.

| Build | Longest turn logged | Last sampled checkout final, after the heal |
| --- | --- | --- |
| 0.7.0 | Not measured | None after 120 s |
| Slices, and future captures counted | 543 ms | 42 to 44 s |
| With `Bursts`, `BatchLimit`, captures saved together, and no walk of the HTTP pool for each request | 229 to 242 ms | 27 to 31 s, and 29 s with one node killed for good |
| With [a simulated gateway that drops nothing](bugs/simulated-gateway-drops-a-backlog.md) | None over 100 ms after the start | 14 s |

The second and third rows aren't quite comparable. The third's nodes asked so fast that the gateway took up to 20 s to accept its own heal. Its four changes weren't measured apart, but a profile of the second gave the walk of the pool 16% of a node's time, and applying 18%.

We had guessed that taking over was the whole of it. The log of long turns found the other four causes in its first run.

**An entry's bytes don't bound its cost.** A capture's outcome is 100 bytes, and rewrites a checkout of 50 legs. A fixed number of commands would have capped the sale, so `BatchLimit` goes by how long the last entry took.

**What it costs the sale** is below what a shared machine let us measure. At 8,000 a second on three cores, a checkout took 339 and 407 µs of CPU before, and 382 and 412 µs after, in the order before, after, after, before. The added p99 was 66 and 76 ms before, and 69 and 105 ms after, so one run missed its 100 ms. The simulated gateway's own CPU varied by a quarter between those runs.

`slow-gateway-node-down` at 10,000 a second on three cores didn't collapse. It had at most 176 unknown outcomes, a clean audit, and every payment final 20 s after the heal. It missed the last window's p99, with 408 ms against 250, on nodes that were 93 to 99% busy.

## At the sale's full rate

Both workloads with a backlog and failing nodes ran at 25,000 a second on 12 cores of a machine with 32. The first run is of fb25bd036, alone on it, and the others are of 8234ab24f, beside a second cluster. *Waited* is the time that all 32 CPUs waited for their host, in seconds.

| Workload | Waited | Verdict | Last payment final after the heal, s | Submit p99 around the faults, ms | Most unknown outcomes |
| --- | --- | --- | --- | --- | --- |
| `slow-gateway-node-down.json` | 3 | Pass | 21.7 | 57 | 399 |
| | 19 | Pass | 21.8 | 118 | 384 |
| | 656 | Pass | 21.5 | 84 | 414 |
| | 7 | Pass | 20.3 | 127 | 392 |
| `brownout-with-node-faults.json` | 1,619 | Pass | 31.1 | 316 | 138,939 |
| | 134 | Pass | 31.4 | 203 | 126,119 |
| | 1,589 | None, since our own time limit ended its audit | | | |

Release 0.7.0 had 574,000 unknown outcomes in the first. It refuses most orders while the gateway is slow, so its node is killed at about the limit on open calls. Each brownout still logged a few dozen turns of over 100 ms, most of them in a replica's tick.

## Finding the rest

A real node's `LongTurns` looks at each loop from another thread, so it also sees the sockets' work, and costs the loop one store a turn. It goes by CPU time, since a starved process has no task to blame.

The simulation charges a task 1 µs for each use of its loop, and 5 µs for each record that it looks up. It fails a task at 100 ms. The first 2 ms are free, so that ordinary runs keep their timing. Allocated bytes would show more kinds of work, but depend on the compiler, and a seed must decide everything. So it misses a loop that only unpacks what is in memory.

These still take one turn, and are bounded only by the limits on open work:

- A split hands all open sagas over in one command, and a node loads an image in one step.
- A follower applies its overdue entries by their bytes.
- A late fact goes through the shard's open refunds, a search does too, and a new destination goes through the open payouts.
- The archive's gate releases all that an outage of the store has held.
- A walk begins by copying the keys.

The collector isn't sliced either. On one core it paused for up to 648 ms while 230,000 calls were in doubt, and some shards still changed leaders once or twice.
