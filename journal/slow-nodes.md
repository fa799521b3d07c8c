# Slow nodes

**Problem.** A checkout needs about five shards, so one slow leader ruined the tail of the whole cluster, and a slow node
got its leaders back after each election. With 150 ms of delay on one node of six, 0.2.2 added 4,870 ms at p99.

**Choice.** Three more checks for [node health](node-health.md). Each node measures its own delays, puts them in its
answers to pings, and fails a check when its own is over a margin plus three times its peers' median.

| Judge by | Why not, or why |
| --- | --- |
| Commit latency | A node without leaders has none, so it would get them back. It also can't tell slow from busy |
| The reactors' lag | The busiest node would shed all its leaders onto the next, which then does the same |
| **A probe for each resource** | The log's synced writes, or one a second of the probe's own. Time in which a reactor could run and didn't, by its thread's CPU clock. The shortest round trip |

The first version passed its slow-node suite at once, and then impaired a node in 10 of 60 runs where none was slow:

- **A crowded host.** Only a busy node feels a shortage of CPU, so the busiest was blamed. Now a node that hears of a
  waiting peer spins for 300 ms, once, and reports what it got. An impaired node does the same every 2 s, since under a
  quota it looks well at rest.
- **Overload looked like a slow network,** because pings wait for reactors at both ends. Both ends' lag is now taken off.
- Two were the simulation's own fault: its log writer read a clock that ran ahead with a reactor's work.

The distance to another zone is the shortest round trip that was ever seen. So a node that is alone in its zone, and
slow from its start, passes for far. A process that is paused often may fail `slow_disk` first, since its syncs are paused too.

## As a follower

- MicroRaft sent nothing after an answer that brought no new match index. If the slow follower happened to answer a
  confirmation first, the next entry went only to it: p99 rose from 27 to 77 ms in one seed of 40. It is now prompted.
- A follower that can't keep up copied the state again and again. It now waits 30 s, unless the shard has stalled.
  That took three tries. Two polls in a row held a needed copy back for 8 s when the leader died between them. Taking
  silence for a stall let a starved node, whose answers came late, copy every 7 s. Now only an answer shows a stall.

## Measured

In 40 seeds of `slow-node`, the slow node led nothing after 3.5 s on average with a slow disk, 4.3 s with a slow network and
about 4 s with a slow CPU. The CPU's check has since been given 1.5 s more, for the peers' load tests.

`tpay bench` played `sale.json`, cut to 65 s, with `--base 10000 --nodes 6 --server-cpus 8-19 --slow-at 35 --avoid-slow-node --slow-network 150`, on a busy machine:

| Seconds | Accepted | Submit p99 | Added p99 |
| --- | --- | --- | --- |
| 25-35, healthy | 100% | 93 ms | 188 ms |
| 35-45 | 99.0% | 711 ms | 2,896 ms |
| 45-65 | 100% | 118 ms | 268 ms |

With `--slow-cpu 20` the node gave up its leaders too, but other work had swamped the machine before the fault, so that run's figures say nothing.

## A cascade on busy machines

On 24 real machines at 100,000 checkouts a second, over 15 nodes failed `slow_cpu` one after another, and 82% was
accepted. No node was slow. A saturated node's reactors wait for a CPU too, behind its own other threads and the
kernel's, and each node's leaders then saturated the next. The simulation couldn't show it, since it charges overload to the reactor alone.

Now a node also reports how much of its CPUs it gets. One that gets at least a quarter, and two thirds of what its peers
do, is overloaded and keeps its leaders (7e515db). On the same machines no node then gave up any, and all was accepted.
`CpuCheckTest` holds the rule; no simulation does.
