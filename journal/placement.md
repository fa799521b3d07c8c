# Placement

**Problem.** Replicas and leaders must be even by cores, apart by zones, and cheap to plan for 1,000 nodes and 2,049
shards on a directory leader that has one core. The first layout scanned every node for every seat, and every change
sent the whole placement, 120 KB at that size, through the directory's log and up to four times to each node.

**Choice.** A pure `Planner` takes the placement and the nodes' health, and returns the next shards. It keeps no state,
so a new leader of the directory needs no recovery. Balance is the least sum of count² / cores. Each step lowers that
sum, so nothing swings back and forth. `Layout` uses the same parts, so a new cluster needs no move (tested at 8 sizes).

| Option | Outcome |
| --- | --- |
| Rendezvous hashing | Not built. With six replicas a node, chance alone makes the fullest node about twice the mean |
| Emptiest node first, from a sorted set | Chosen. 3 to 6 nodes takes the 36 moves that it must. Rebuilding a zone of 100 in 1,000 took 630 moves in 12 rounds of 15.5 ms (cold JVM, shared machine) |
| Pass a leader only to a peer with two fewer | Not built. It stops at 3, 2, 1 along a chain, so a search over chains is used |
| Leaders even over nodes (`f6f6577`) | 3 two-core nodes grown to 6, 12 checkout shards: peak 46,800 a second (42,300 to 53,500) |
| Leaders even over lanes (`13e325a`) | 50,800 (49,400 to 51,100). That is inside the other's range, so no gain is shown. It is kept because a replica can't change lanes, and two leaders could otherwise share a core for good |

Emptiest-first tends to make groups of three nodes that share all their shards. Their letters then share packets, and few
pairs of failures stop a shard. The price is that a dead node's leaders go to only two peers.

**Shard counts.** I expected one shard a core to gain only a quarter from 3 nodes to 6, since half the cores would then
lead no checkout shard, and meant to double the default. That guess was wrong: one a core gained 1.8 times (27,100 to
48,800), and two a core 1.9 times (27,400 to 50,800), three runs each on an otherwise idle machine. The default stays.
These came from `scripts/peak.sh 3:6 2 0 24-31 5500 7000`.
Growth beyond twice the first size wasn't measured.

**Spreading the word.** Changes travel as differences, each node asks one neighbour for each version, and a node sends at
most 1 MB of placements in half a second. Heartbeats slow from 0.5 s to 2 s at 1,000 nodes, so the directory hears at most
500 a second, and the list of leaders goes only to a node whose digest is old.
