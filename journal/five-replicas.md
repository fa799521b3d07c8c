# Five replicas

**Problem.** With three replicas, any two crashed nodes of five stop some shard, and two disks that are gone for good lose
commits. Raft itself needs only a larger count. The rules around it all leaned on "a majority without me is both my peers".

**What may fail.** Any two replicas may be down, or on an empty or old disk, whatever the network does. A third disk must not be
lost until both have caught up. Three that know they have lost data halt the shard.

## Starting while a peer is silent

| Option | Outcome |
| --- | --- |
| Hear three peers of four | The first guess, since every majority has one of them. It loses a commit with a single old disk: the silent peer is the leader, still holds the replica's old acknowledgement, and completes a majority after the three have answered. Planted as `three-reports` |
| The same, with the leader among the three | Not built: the silent peer may hold the replica's old vote for a later term, and nothing bounds that term |
| Trust three after some seconds of silence | Not built: safety would rest on a clock. It would spare the operator after a blackout that one node doesn't return from |
| Always take the silent peer out first | Not built: a restart would cost a dead peer's seat in the quorums, for a peer that may be back in a second |
| **Hear all four, or take a new commit from the leader as the floor** | Chosen |

The leader notes where its log ended when the replica's probe came, and offers an entry beyond that once it has committed. A majority
without the replica has then acted after its start, and every other majority meets that one:

- *An old acknowledgement* is of an entry before the offered one, or of a deposed leader's that can't commit any more.
- *An old vote* in the entry's term or an earlier one is not repeated, since the replica takes that term as spent. One in a later
  term was for a candidate without the entry, whom that majority refuses.
- *An old host* of a seat that has moved is fenced, since the entry's append carried the new epoch.

An idle leader writes its present quorum mark again to have such an entry. Three replicas gain nothing by this, and don't use it.

## The other rules

| Rule | With three | In general | Why |
| --- | --- | --- | --- |
| Quorum marks | One replica is out | A minority, each with its own stages, one step an entry | Two dead nodes of five must not stop a third from restarting. A quorum stays three, so Raft's own safety is untouched |
| Who says `out` | The other peer | The furthest log among those heard | A peer can now lag, and say `out` long after the return. `QuorumMark` shows that the furthest has every commit |
| A commit before the leader's fsync | Both followers | A majority of followers | Two followers and an unsynced leader are lost with two disks |
| A read or a lease | One follower answers | A majority, with the leader | |
| A planned move | One witness | Two | The old host could start again on a leader's offer that the one witness had no part in |
| A new host waits | Until both others are in | Until three others are in | One of three keeps its disk, and can't be skipped |
| A move starts | Both peers are current | All four; three if the old host is down | Otherwise two dead nodes each wait for the other's replacement |
| Repair | From either peer | From any; a shard halts at three damaged logs | |

`scripts/planted/five.sh` has eleven bugs. Each is found within 24 seeds of `five-close-calls` or `five-two-lost`. The
new host's wait has only a unit test. None of this has a checked model, as the rules for three have. The argument assumes that no vote outlives both the process that sent it and the one that it was for.

**Still needs an operator:** three nodes down at once, of which one or two stay down, before those are out. That includes a blackout
that a node doesn't return from. The survivors can't tell it from two old disks.

## The directory

A new cluster's directory has five replicas from five nodes up. An existing one keeps its three, and a directory of five keeps its cluster from
shrinking below five nodes, so `init` has `--directory-replicas 3`.

Growing looks safe by marks alone: five seats with the two new ones `out` have all three old ones as their only quorum, which meets both
the old quorums and the new. It wasn't built, because a cluster that grows for a sale must also shrink again, and then perhaps
without a dead seat 0, 1 or 2. That takes groups of any three seats, in every message and stored form.

## The price

`./tpay bench FILE --base RATE --nodes 5 --replicas N`, with `sale.json` cut to 60 s, and three and five replicas in turn. The first row had `--server-cpus 22-31`, and medians of 18, 20 and 17 ms against 25, 25 and 30. The machine's load average was 55 to 130 on 32 cores. Every audit was clean.

| Offered, and the servers' CPUs | Three: us a checkout | Five | Added at the median, three / five |
| --- | --- | --- | --- |
| 3,000 a second on ten | 1,806, 1,847, 1,826 | 1,905, 2,031, 1,922 | 17-20 / 25-30 ms |
| 6,000 on five | 748, 742 | 754, 772 | 65-124 / 119-148 ms |
| 14,000 on five, which is overload | 448, 530 | 464, 478 | |

That is 7% in the first row, and under the third that was set as the limit, so five is the default from five nodes up. The figure is probably too low. Rounds take
whatever CPU there is, so on a crowded machine five replicas pay with larger batches and longer waits, and under overload two followers may simply lag.

So it was measured again on five separate machines of four cores, at 20,000 a second, with 3755583. The runs were in turn, and ended before their audits.

| Replicas | CPU a checkout, us | Accepted | The outbox's step on one node, ms |
| --- | --- | --- | --- |
| Three | 387, 365, 360 | 100%, 100%, 100% | 192, 145, 98 |
| Five | 415, 408, 387 | 99.1%, 99.9%, 100% | 300, 264, 158 |

That is 7% to 12%, so the default stands. The larger price is time: the outbox's step took over half as long again.
