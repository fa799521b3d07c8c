# Instruments for distance and slow nodes

## The problem

0.2.2 was tuned on loopback, and its report hid what hurt elsewhere: a refusal counted as a fast submit, and the windows
around a killed node left out the kill and the rejoin.

## Slowing a node from outside

The node has no switch for faults, since one in production is a hazard. For each, only the chosen way was built.

| Fault | Chosen | Not chosen |
| --- | --- | --- |
| Distance | The relay that already cut nodes off holds each chunk until it is due | `netem` needs root. The relay's price is a second set of packets |
| Disk | A preloaded library of ten lines, compiled for the run | A Java agent misses RocksDB's syncs. `strace` slows every other call too |
| CPU | Stop and continue, within each 100 ms | A cgroup does the same, and needs root. Fewer CPUs can't give a share of one |

## Timing a checkout's steps

A clock read and a map entry for every checkout would tax the path that they measure. So steps are timed for one
checkout in 16, picked by the hash that its id already has, and commits and posts once a batch.

Commits in sequence can't be counted, since batches mix checkouts and some commits overlap the gateway's calls. `bench`
gives the median added time in units of one commit, and of the round trip.

A wrong turn: the heap's gauges first went into every node's `/metrics`. The simulation hashes each answer to show that a seed
repeats, which real heap sizes would have broken. Only a real process adds them now.

## A run that could not pass

A workload that left every hold open failed with a clean audit. Nothing in it is ever final, so `final_within_s` had
nothing to measure, and such a limit counts as missed. Letting an empty limit pass would have let any run pass that did
nothing. An open hold is now timed until it is authorized, which the audit already demanded of it.

## Capacity and stages

A node spends spare time on smaller batches, so its CPU for a checkout is close to its cores divided by the rate. That figure can't show whether a change helped. `bench --ramp` finds the capacity, and `bench --stages` sorts
async-profiler's stacks by stage. They replace a script whose ramp wasn't audited, and which counted a node that refused half of its load.

- The profiler is async-profiler, since a tenth to a sixth of the time is the kernel's, whose stacks the JDK's recorder doesn't show.
- The first ramp started at 40% of its top, with the compilers on the nodes' own cores. On a noisy host the nodes fell into overload while cold, and never left it. It now starts at a quarter, and lends the compilers the tools' CPUs until the rise begins.
  They get no help after that, and still take a tenth of each core.
- Four ramps side by side on one virtual machine of 32 CPUs were useless: its CPUs waited 850 to 1,480 s for the host in each run of 150 s.

The first figures, for `sale.json` on three one-core nodes, in turn and with clean audits:

| Nodes of | Capacity | The time that the CPUs waited for the host, s |
| --- | --- | --- |
| 0.4.0 | 13,167; 13,833; 9,833 | 1; 1; 293 |
| f7683458 | 15,500; 15,500; 15,500 | 2; 14; 125 |

## How limits are measured

- Arrivals are open loop, and latency counts from the scheduled time. A failed read is infinitely slow.
- Ids sort at random, since ids that count up are cheaper to look up.
- 1% of checkouts, or 200 a second if that is more, are followed with `?wait=`. Their overhead is the time from submit
  to seen final, less the time in which the gateway was working for them. Manual ones, those that met a gateway fault, and those
  open when a node fault began are left out.
- A payout or refund whose submit ended in doubt is looked for until the last arrival.
- A checkout's, payout's or refund's completion time is the latest of its `finished_at`, its last entry, its last movement of money and the
  last read that found it open. For a checkout that leaves out the ledger's commit and its answer, about 1.5 round trips between nodes. If followers see a median of over a second more, the run is partial.
- Clocks of nodes and gateways are trusted to 20 ms on loopback, and to 250 ms otherwise. If the load's own machine steps its clock by over a second, the run has no verdict.
- `completed_per_s` and the report's other headline figures cover the first window with `min_completed_x`.

## What limits leave out

A refusal counts as a fast submit, time in which any of a checkout's calls is at the gateway isn't overhead, and a window can
skip a fault. So the report also has a table, `periods` in the JSON, which decides no verdict. It has a row for the headline
window, and rows around each fault (the 10 s before it, and to 20 s after it) and around a slow node.

| Column | Meaning |
| --- | --- |
| `accepted`, `refused` | The shares of checkouts that were saved in the end, and that got a 429 or 503 at least once |
| `saved` | Time until a checkout that was never refused was shown as saved. A client pauses 1 to 3 s before it tries again |
| `to new` | The added time at p99 of the checkouts that were submitted in the period, whenever they ended |
| `slowest write`, `in doubt` | The longest single attempt at any write, and how many attempts got no definite answer |
| `added` | Overhead of the followed checkouts that ended in the period, those open at a node fault included |
| `completed` | The whole time of every automatic checkout that was completed in the period |

`bench` adds the nodes' histograms of steps for the headline window, and these for each completed checkout:

| JSON field | Meaning |
| --- | --- |
| `segments_per_checkout` | TCP segments of the whole machine. On a shared one, run `bench` in a network namespace of its own |
| `commits_per_checkout` | Log entries, which checkouts share |
| `sequential_commits` | An estimate: the median overhead, over the mean time of a commit with its wait. Hops between nodes count too |
| `round_trips` | The median overhead, over `--rtt` |
