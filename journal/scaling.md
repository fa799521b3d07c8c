# What broke at each size

No separate machines could be had, so all of this is from one machine or from simulation. That leaves untested: a real
power cut, real networks, and the capacity of 1,000 nodes. "Shared" means that other work kept the same CPUs full.

## Simulation: 10, 100 and 1,000 nodes

The figures are in `docs/scaling.md` (commit `23d7b5e`, one seed each). Nothing failed. Whole placements, heartbeats and
the founder's answers had been bounded beforehand, from arithmetic: see `placement.md`.

- The directory's leader is the one node whose cost grows: 268, 614 and 3,101 packets a second.
- After a zone's loss the slowest write grew from under 3 s to under 5 s. A node without a replica of the shard finds a
  dead leader only by a 1 s timeout, and the directory could go on naming it for 6 s. It now believes the latest report.
  The effect of that wasn't measured.
- Outbox streams number checkout shards × ledger shards: 400, 9,600 and 96,000. At 1,000 nodes and 25,000 checkouts a
  second, nearly every batch would hold one entry, about 2,000 a second for each ledger leader. That is arithmetic, and the
  likeliest limit at that size.

## 3 to 24 processes with a core each

Peak accepted a second, three runs each, on an otherwise idle 32-core machine. In the first run of each commit the host
withheld CPU (160 and 41 CPU-seconds).

| Nodes | `13e325a` | `4d54bb3` |
| --- | --- | --- |
| 3 | 3,100; 8,348; 8,320 | 6,575; 7,734; 7,907 |
| 6 | 5,152; 15,527; 17,350 | 10,441; 16,526; 14,109 |
| 12 | 8,153; 36,187; 32,248 | 19,603; 24,133; 35,345 |
| 24 | 51,485; 50,792; 50,971 | 34,283; 45,925; 83,578 |

The spread is too wide to say why 24 nodes fall short of 80% of linear. The gateway and the load had 8 cores, and a
one-core node is still compiling after 40 s. Neither was ruled out.

## Changing a cluster under load (`4d54bb3`, shared)

- **3 one-core nodes grown to 6 and drained again, at 5,400 a second**, 70% of their peak. The audit was clean and the moves
  finished, but the accepted share in ten-second windows fell to 87% while growing and 67% while shrinking. The aim is 99%.
  Apart from the shared CPUs, the suspects are that copies are limited in number but not in bytes a second, and that a
  cold JVM is given leaders at once. At 1,000 a second (`2268386`), every checkout was accepted.
- **Ledger down for 60 s, a checkout node dead, then a rolling restart, at 500 a second.** The first try restarted a node
  before the dead one's replicas were rebuilt. Four shards stopped, as the restart rule says, so the audit couldn't read
  them and failed. `cluster remove` started them again. The second try waited for `cluster status` first, and its audit was
  clean. All checkouts were accepted for 55 s without the ledger, 69% in the worst window after its return, and 93% in the
  worst of the restart, which had one stall of 3 s whose cause is unknown.

## 100 processes (shared; 200 MB heaps, no optimizing compiler)

| Nodes | Idle CPU, median | Sockets, median / most | Resident memory |
| --- | --- | --- | --- |
| 10 | 8.2% of a core | 20 / 21 | 162 MB |
| 100 | 3.1% | 32 / 201 | 157 MB |

At `4d54bb3` a node's first platform balance failed after 4 s, and first reads took 1, 2 or 3 s. New connections were
losing the packets that came right behind the handshake. Small clusters hid it, since they dial little. I blamed the busy
machine twice before timing single reads. With the fix (`732c01b`) the first platform balance takes 0.1 to 0.4 s.

Then 300 checkouts a second ran for 50 s (`43d326f`), with a zone of ten killed for 10 s. The audit was clean, and each
node held about 210 sockets: one to and one from every other. Only 48% to 80% were accepted in each window, also before
the kill. The 16 CPUs were full and the generator itself lagged 1.6 s, so this says nothing about capacity or failover time.
