# Electing before the lease has ended

**Problem.** A crash held writes for 860 to 1,180 ms. A trace showed that the kernel closed the dead node's sockets after 44 ms, and that the election took 15 to 25 ms. Most of the rest was the followers' 700 ms of silence,
which was there so that the old leader's [lease](fencing.md) had ended. But commits and reads never use the lease.

**Decision.** The wait moves from before the election to after it, and applies only to inherited work.

| Question | Options | Chosen |
| --- | --- | --- |
| What a closed connection proves | Death, so that no lease is outwaited; or nothing | Nothing, since a proxy closes connections too. The simulation resets those of live leaders |
| What the successor may do meanwhile | Everything, with only its proofs counted from the lease's end, as in a first prototype; or only its own new checkouts | Only new checkouts. The prototype let two leaders use one key at once, which rests on the gateway's keys alone |
| When the old lease ends | 700 ms after every election; or when the voters say | The voters say. A flat wait would add 700 ms to slow elections too, and make a freeze worse than before for inherited calls |
| How the library is made to forget its leader | Reflection, as in the prototype; or putting its clock forward | The clock, which was ours already |
| How long a silence is | A fixed 200 ms; or twice the longest recent gap, from 275 to 700 ms | The second. With a fixed 250 ms, hosts that stalled for up to 400 ms brought 13 elections a shard in 40 s, against 2 at most |

The floor was 250 ms at first. That is also the library's longest pause between two tries of an append, so it became 275.

**Every user of the lease.** `holdsLease` now includes the wait, so a user that nobody thought of stays safe.

| User | Finding |
| --- | --- |
| Open calls | They wait, unless this leader opened the checkout. Voids and later attempts go by their checkout. Every proof counts from the lease's end |
| Spare holds, shoppers' reads, canaries, expiry, timed releases, payout runs, the directory's planning | They wait, with no change |
| A hand-over | The heir waits for no lease, so a leader hands over only once its own wait has ended |
| A split | The child would have called for its parent's checkouts within the old lease. The parent now refuses to give ids away until then |
| The archive's gate and lease | No change. An old leader could always upload what it had committed, after its term. That lease is a node's against a restore, and has no part in elections |
| The lease on API keys | No change, since it doesn't use a leader's lease |

**False alarms.** These are elections for each shard in 40 s, over 100 seeds of `false-alarms`, with the first floor. A false election and its hand-back count as two.

| | Elections | With the rule removed, in the first seed that failed |
| --- | --- | --- |
| Round trips of 60 to 300 ms | 0 | |
| Syncs of 100 to 1,200 ms | 0, and once 1 | 4 without [patience for slow followers](bugs/slowest-disks-leave-shards-leaderless.md) |
| A stall of 100 to 400 ms every second | 0 to 2 | 13 without the memory of gaps |
| Every connection reset every second | 2 to 6 | 40 if every closing counts |

**Planted bugs.** Those of `early-elections.sh` were each found within 152 seeds. Two older ones lost their effect, since a vote now tells of the lease that they broke: `stand-within-lease` and `no-wait-after-start` run at the level of 0.4, where the scripts still demand that no leader is elected within another's lease.
Three rules needed scripts of their own, and have their bugs in `old-leases.sh`.

| Rule | The script | Found at seed |
| --- | --- | --- |
| No hand-over within the old lease | With three replicas the votes cover it, and 160 seeds missed its removal. With five, the heir is elected by two that never counted that lease | 12 |
| No split within it | The parent's leader is deposed while its child fills. A later strike raised a false alarm, most likely since the old leader had given the ids up itself | 1 |
| Proofs count from its end | An operator fails a payout of which the successor has sent no copy. A first version demanded only the gateway's 32 s, and missed the bug, since the code adds 2 s for a request to leave | 1 |

**Nodes without a replica.** They still waited 800 ms for a silent leader, so 11 of 60 seeds of `failover` had a write of 750 to 1,000 ms. Such a node now probes the other replicas when the leader's connection closes,
or after twice its slowest recent answer, and 275 ms at least. While they elect, it doesn't follow their word back to the suspect, which would cost a probe's 250 ms. None of 120 seeds then had a write over 500 ms, and the suite's limit went from 2,000 to 780.
Of 500 more seeds, two took 826 and 895 ms. In both a shard was due to be handed back to the victim, and by our reading a hand-over to a dead node takes the library's 700 ms to fail. That is [fixed for a crash](bugs/hand-over-to-crashed-node.md) but not for a silence, so such seeds keep the old limit.
A reactor's very first call to a shard still waits 800 ms. It may be waiting for a connection, and in a large cold cluster probes would open two more. So about half of the suite's seeds read each path before their fault, and the others keep the old limit.

## On real processes

These are from `./tpay bench workloads/sale.json --disrupt KIND --base 7000`, on three nodes of two cores, with a gateway that doesn't close keys. Times are in ms, and every audit was clean.
The crashes ran in turn with 0.4.0 on a machine of their own, at 5d99d6ce. Its host was busy in the first two pairs.

| A crash | 0.4.0 | Now | Aim |
| --- | --- | --- | --- |
| Slowest write | 1,411; 1,202; 1,030 | 409; 320; 224 | 300 |
| Added p99 of checkouts submitted 1 to 10 s later | 846; 570; 112 | 149; 234; 89 | 100 |
| The same of all that ended then, inherited ones too | 3,115; 2,789; 2,368 | 1,847; 1,817; 1,727 | |
| Added p99 in the 35 s of the rejoin | 711; 385; 210 | 616; 307; 128 | 150 |
| Added p99 before the crash | 257; 131; 87 | 121; 118; 58 | |
| Refused in the whole run | 0.14%; 0.06%; 0.001% | None | None |
| Seconds that the CPUs waited for the host | 366; 156; 0.3 | 225; 97; 0.3 | |

So the aims were met in the one quiet run, and missed in the other two. The rest ran on a busy, shared machine, at 70a2e786, and missed their aims.

| | 0.4.0, one run | Now, two runs | Aim |
| --- | --- | --- | --- |
| A freeze: slowest write | 995 | 503; 703 | 450 |
| Added p99 of checkouts submitted 1 to 10 s later | 856 | 94; 158 | |
| Seconds that the nodes' CPUs waited for the host | 7 | 5; 21 | |
| A rolling restart: added p99 | 342 | 222; 293 | 150 |
| Refused | 0.03% | None; 0.04% | None |
| Seconds that the nodes' CPUs waited for the host | 23 | 54; 75 | |

Much of that was cold code, since no node had ever run an election or a take-over. These freezes ran in turn on a machine of their own, without and with [the rehearsal](rehearsal.md), which has both.

| A freeze | 8c1a988c | e27055e0 | Aim |
| --- | --- | --- | --- |
| Slowest write | 632; 539; 456 | 406; 355; 387 | 450 |
| Added p99 of checkouts submitted 1 to 10 s later | 272; 142; 58 | 323; 45; 55 | |
| Added p99 after the thaw | 274; 145; 69 | 313; 48; 56 | |
| Seconds that the CPUs waited for the host | 295; 104; 0.5 | 182; 3.6; 0.6 | |

The rest ran there at 3f346a30, with no older build beside them. The CPUs waited under 3 s for the host, nothing was refused, and the audits were clean.

| | Measured | Aim |
| --- | --- | --- |
| A crash: slowest write | 119; 107 | 300 |
| Added p99 of checkouts submitted 1 to 10 s later | 59; 47 | 100 |
| The same of all that ended then, inherited ones too | 1,818; 1,717 | |
| Added p99 in the rejoin | 52; 50 | 150 |
| A rolling restart: added p99 | 58 | 150 |
| `sale-node-down.json` at 25,000 on 12 cores: the p99 that its limit is on | 77 | 100 |

### Every disruption in turn with 0.4.0

Three rounds ran in turn on a machine of their own, with two clusters at a time on one disk. One played the restarts and then the freeze. The other played the lost node at 25,000, the crash and the step.
The nodes had no ahead-of-time cache, and no audit showed a broken promise. The machine's time ran out before the new build's third crash, freeze and step.

| Times in ms, each run in order | 0.4.0 | 338e1162 | Aim |
| --- | --- | --- | --- |
| A crash: slowest write within 1 s of it | 999; 1,530; 942 | 94; 152 | 300 |
| Added p99 of checkouts submitted 1 to 10 s later | 169; 1,612; 189 | 43; 84 | 100 |
| The same of all that ended then, inherited ones too | 2,288; 2,873; 2,433 | 1,802; 1,634 | |
| The rejoin: added p99 | 139; 159; 283 | 47; 117 | 150 |
| Its slowest write | 811; 361; 1,118 | 102; 378 | |
| Refused in it | None; none; 0.011% | None | None |
| A freeze: slowest write | 979; 943; 910 | 339; 439 | 450 |
| A rolling restart: added p99 | 570; 1,762; 528 | **388**; 67; 89 | 150 |
| Added p99 before it | 85; 100; 92 | 259; 33; 50 | |
| Refused in it | 0.017%; 0.56%; 0.14% | None | None |
| A step to 10,000 on new nodes: added p99 over 30 s | 821; 1,020; 2,634 | 89; 172 | 300 |
| Refused in it | None; none; 1.1% | None | None |
| `sale-node-down.json` at 25,000 on 12 cores | Fails all three | **Fails**; passes; **fails** | Passes |
| Its added p99 while the node is down | 297; 3,349; 2,531 | **2,118**; 73; **154** | 100 |
| Refused then | None; 41%; 2.5% | 1.6%; none; none | |
| Seconds that the CPUs waited for the host, in the whole round | 16; 958; 34 | 912; 85; 2.7 | |

In the first round the new build added 259 ms before any restart, so we put that round's misses down to the host. That doesn't explain the third round's 154 ms with a node down, since the CPUs hardly waited.
It added 79 ms before the fault, where the round that passed added 50. The window starts 10 s after the crash, so the election has no part in it. Our guess is queueing at the eight cores that are left, but it wasn't profiled.

One more crash ran at 739fa22f on a busy, shared machine, whose eight CPUs waited 17 s for the host. Its slowest write took **315** ms. It added 49 ms at p99 from 1 s later and 90 in the rejoin, and refused nothing.

**Each change by itself.** With early elections alone, one run on the shared machine had a slowest write of 232 ms, 1,928 at p99 with the inherited checkouts, and 112 in the rejoin. So the election gives the short wait.
These runs can't tell what [taking calls over](inherited-calls.md) saves in time, beyond perhaps 100 to 200 ms for inherited checkouts. The builds also differ from 0.4.0 in their CPU for each checkout.

## New seeds

Each suite ran 2,000 seeds at 739fa22f, from 43000001. An earlier sweep, at 338e1162, had found [a stalled copy](bugs/copy-waits-for-dead-leader.md), [a late proof](bugs/proof-just-missed-pauses-long.md), and a router that waited 800 ms if any answer had come after its call left. No seed lost anything or gave a wrong answer.

| Suites | Failed | Why |
| --- | --- | --- |
| `elections`, `five-elections`, `close-calls`, `close-calls-0.4`, `five-close-calls`, `round-close-calls`, `stale-leader`, `false-alarms`, `split-in-a-lease`, `proof-after-lease`, `handed-proofs`, `aged-calls`, `early-captures`, `leader-bugs`, `slow-disks`, `slow-follower`, `faults`, `tick-faults` | None | |
| `crashed-proofs` | 1 | The late proof's second form. With its fix, none of those seeds fails |
| `failover` | 1 | A node still named the lost leader after 500 ms. Its replica had just restarted from a copy, and by our reading it went by the directory's report |
| `node-health` | 2 | An impaired node gave catching up as its reason, and not its clock. A healthy one showed `slow_disk` at 26 ms, and wasn't impaired |
| `no-slow-node` | 2 | When all disks turned slow, the first nodes to notice gave their leaders up |
| `slow-node` | 8 | In four, a healthy node was impaired for 31 ms on its network, where the margin is 30. In four, a node with a shared CPU still led after 10 s. Five of the eight fail at 338e1162 too |
| `relay-faults` | 3 | The simulation's forger threw on a message with no body. That is fixed, and the one seed that was run again passes |

The failures of `failover` and of the three health suites aren't fixed. `warming-up` and `packets-24` passed only 24 seeds each, at 338e1162.
