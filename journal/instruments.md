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
