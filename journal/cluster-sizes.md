# What broke at each size

These are [drills](README.md#reading-older-entries) from before 0.3.

## Simulation: 10, 100 and 1,000 nodes

This was at `23d7b5e`, with one seed each; [costs that grow](growth.md#up-to-1000-nodes-simulation) has later figures. Nothing failed. Whole placements, heartbeats and
the founder's answers had been bounded beforehand, from arithmetic: see [Placement](placement.md).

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

## 100 processes

Shared, with 200 MB heaps and no optimizing compiler.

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

## The ceiling

The curve's 3, 6 (side by side) and 12 nodes are from `e2d9c41`, and its 24 from `af03d8c`. 24 nodes also held 45,000 for 20 s
(`874949c`), with an added p99 of 3 s. At `16e8cca`, 55,000 from cold never finished. 6 nodes of 4 cores held 55,000
(`7f43aa5`). 3 of 7 cores reached 76,600 on a ramp, unaudited (`e2d9c41`). At 70,000 each of them spent 0.9 cores collecting
garbage in its 2 GB heap, and the tools took 9 cores. A larger heap is the next thing to try.

**Unexplained:** three heavily overloaded runs (two restarts at 22,000 and that ramp) were still in the audit's last phase after 80
to 110 s, where others took 15 to 50, and were stopped. Two more timed out at `16e8cca` without saying where. Their audits are unknown.

That curve was 11,800, 22,200, 47,400 and 66,000. The 6 nodes of 4 cores added 337 ms at p99, and the 3 of 7 accepted 96.9% of 70,000.
