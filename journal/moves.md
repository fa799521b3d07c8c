# Moves

**Problem.** A group's members are always the same three or [five](five-replicas.md) slots, so a move gives a slot to another node under a higher epoch. The
steps are copy, switch and clear, and each is in the placement.

**First version (`2268386`).** The new host copied the shard and then started under the restart rule, which needs both
peers. It passed an audit under load. But the directory switches on heartbeats that are up to a second old. If a peer
dies in that second, the new host can never start, and the shard stops after one failure. A commit held only by the dead
peer and the retired host would be out of reach too. This was found by reasoning; the `death` suite was written
afterwards, and wasn't run against that version.

| Option | Outcome |
| --- | --- |
| Switch only on fresh heartbeats | Kept, but it only narrows the window |
| The old host reports its last position as the floor | Not built: if only it has that entry, nobody can supply it |
| Give the seat back | Not built: nobody can prove that the new host never started |
| The old host hands over its term, epochs and log (`9005e78`) | Chosen. In 60 seeds with a node dying for good during a drain, all 5,996 probe writes committed within 3 s |

Two conditions make the hand-over safe:

- **A ticket.** The new host might have held the seat already, and restarted from an old disk. So the switch names the
  copy in memory that reported it was ready, and only that copy may inherit, once.
- **A fence first.** The old host might answer, restart from an old disk and form a majority with a peer that hasn't
  heard. So one peer must have the new epoch on disk before the old host is asked.

If either fails, or the old host is silent for 2 s, the restart rule applies. Neither condition has a planted-bug test.

**A dead node and a restarted one.** The restarted replica can't vouch for its disk, so replacing the dead one could lose
commits silently. The planner waits. `cluster remove` is the operator's consent.

**What the tests found**

- Clearing a move only when all three seats were current left it stuck once a peer died (unit test).
- Leaders never handed over when the steady clock was negative, because a deadline started at 0 (10 of 38 seeds). I first
  blamed the idle heartbeat's period, and changing that did nothing.
- With all three seats on draining nodes, no slot was fit to lead, so the move never got past the leader (seed 399).

After those, 2,000 seeds of `moves` passed, with 12,700 seats moved under every kind of fault.

## The speed of a copy

A move was capped at 16 MiB a second, and fetched, wrote and synced each piece in turn. Any fixed cap is wrong for most
machines, so the pace now comes from the pieces themselves: the next is fetched while the last is written, and a move
takes twice as long over each as the slower of the two did. Payments that queue for either slow it down.

Several pieces in flight were not built: a piece ends where a record does, so the next one's start isn't known. Pieces
grow to 4 MiB instead, where the round trip dominates and one passes within 10 ms. On a near link they stay at 512 KiB,
since payments wait behind them.

That alone gained little: a node of 2.5 GB was replaced in 135 s on a crowded machine. On 21 GB the rate fell from over 200 MB a second
to 30 as the machine's load rose, while the disk took synced writes at 250 MB a second or more. The limit was waiting for a core. Each piece passed through a
low-priority worker at either end, which at the sources spent over three times as long runnable as running. The pacer took those waits for
work, and doubled them.

So a worker's turn now moves 4 MiB: the source reads ahead, and the receiver writes and syncs eight pieces at once. What crosses the network
is unchanged. A node also takes four moves at once, not two, so that one move's index and switch overlap with the others' copying.

| 21 GB, under a sale of 2,000 a second | Before | After | Load average on 32 cores, before / after |
| --- | --- | --- | --- |
| A node is replaced | 207 s | 71 s | 32-65 / 43-52 |
| A node is wiped | 72 s | 46 s and 73 s | 48-61 / 38-42 and 45-73 |

A wiped node's copy was never paced, and shows no clear gain. In the 46 s run all payments stalled for 2 s, and 1,847 submits were refused and
succeeded later, bar 0.005% of one window. The cause wasn't found: it didn't recur with a probe on the disk. The other runs refused none. The audits were clean, except that the
first run's two sales were cut short, and had a gap of about 20 s between them. The last run's sale ended some 15 s before its copy.

The drill itself, with about 250 MB on nodes of one core, replaced a node in 18 s, and in 124 s at a load average of about 125. So something else holds moves up on a starved
machine, and that run kept no logs.

The 21 GB runs are the steps of `LARGE_ORDERS=1 scripts/drill.sh rebuild 2000`, played by hand on one history, and on the code of 479015a with and without this change. The sources shared their files, which were in the
page cache, and the orders were large, so there were a seventh as many keys to index as in a sale's history. Cold disks and real networks are unmeasured.
