# The gateway's budget on fair lanes

**Problem.** [The budget](gateway-budget.md) combined five limits, with token buckets for shares, ranks, and a detector of slow lanes. Each was added for one
late payment, and nobody could say what they did together. A first burst still ended late at a slow service, and stuck refunds kept others out for 30 s.

**Decision.** Fair lanes and two rules replace them. The old design is 6a1c7fd1, and the new one came with 19577364.

1. Each kind of call has a lane with a weight, and a start-time fair queue serves the lanes (`CallQueue`). An authorization's turn costs all its checkout's calls.
2. **The queue rule** refuses work whose lane has more queued than its fair part of the rate sends within its patience.
3. **The window rule** refuses work whose lane has more in line than the gateway serves in 7.5 s. Its floor is 21 calls, or more under a stated rate.
4. A call is in line for as long as its lane moves (`CallPlaces`, `Lane`). A lane that serves nothing for 6 s is out or stuck, and its calls give up their places.
5. `RateController` still finds a rate that is unknown or falling, for the whole gateway and for each service.

## Both designs on the same workloads

All in the simulation. The first row is `InsistentBurstTest`, `RefusedTransfersTest` and the refunds of `StuckPaymentsTest`, with the world's seed set to 1 to 6.

| | Old | Fair lanes |
| --- | --- | --- |
| Those 34 cases: runs that failed, of 204 | 14 | None |
| Of those, a burst at one call in two seconds | All 12, with 8 to 39 late | None |
| 45 refunds get stuck amid a flow of 180 others: seeds in which over 18 were refused | 3 of 6, with 106 to 108 | None |
| Eleven suites of `AdmissionSuites` and `waiting-crowd`, seeds 5001 to 5005 | None of 60 failed | None of 60 |
| `brownout`: capacity used, and calls refused | 100 to 101%; 4.5 to 5.6% | 100 to 101%; 4.8 to 5.8% |
| `payout-run`: spare calls taken, and calls refused | 98 to 104%; 3.2 to 4.6% | 98 to 103%; 3.6 to 5.4% |
| `capture-burst`: calls refused | 3.7 to 4.8% | 4.0 to 7.8% |
| `pending-payouts`: calls refused | 2.3 to 7.4% | **10.6 to 11.1%** |
| 1,000 nodes at 100 calls a second, half of which die: seeds that missed a limit | 2 of 5 | 2 of 8 |

The new design was tuned on the first row's seeds, and the old one only on seed 1, so that row flatters it. The suites' seeds had no part in any choice.
We didn't trace the loss in `pending-payouts`. Pending payouts
now show a pace, so they are accepted sooner, and their polls may fall together.

**It isn't smaller.** The package grew from 2,799 lines to about 2,900, and the scheduler with `CallPlaces` from 524 to 637. The prototype was short because it
dropped the undeclared limits, and passed 58 of 82 cases. What had to stay:

| Piece | Why |
| --- | --- |
| `CrowdTrial` and the watch for bursts | A crowd that gathers below an unknown limit shows it in no other way |
| A controller for each service | A crowd's trial reads its limit from the polls', and a limit on refunds alone needs a pace. It is the same class |
| A run's slow start (`RunStart`) | A window bounds how many calls are open, and not how fast they leave |
| The backlog of an outage | A gateway that answers nothing has no line that moves |

None of the four was switched off again here. The reasons are those of their own entries and tests.

## What failed on the way

| Version | What happened | Change |
| --- | --- | --- |
| Any served call shows a pace | Polls find an adapter's queued refunds in lumps. Each lump widened the window, and 105 were late | Only an answer to a copy counts, and one call is no pace |
| A refused call pauses in proportion to its distance from the oldest | Younger calls still won turns, and 1 to 6 of 100 were late in 4 seeds of 6 | In a line of over 15 s, only the cluster's oldest ask at all (`Turn`) |
| The oldest is the one that was refused in the last round | It missed rounds, and the others took their turns early | Each reactor keeps its refused calls, and reports the oldest in every round |
| New calls wait for their turn too | The service stood idle more often, and 9 seeds of 10 failed | Only refused calls wait |
| The oldest hardly pauses | It still asked once in 3 s, since the spread of a flood caught it | It is exempt: 10 seeds of 12 passed |
| An empty look-up frees a capture's place | Inherited captures lost their turns at a hand-over | It frees none: 20 seeds of 20 |
| A pending look-up holds a place only after a 409 | A node that had seen no 409 freed its places, and 12 were late | It holds one until a later call is answered |
| Stuck calls give up their places at their next refusal | They waited 5 s for that in the lane's own queue, with new refunds behind them | The lane writes them off at once, and new calls go first |
| Only calls within 0.5 or 1 s of the oldest hurry | A service of 8 a second that allows no bursts gave 6.3, and 3 seeds of 12 missed their time | 2 s: none of 8. Such a service gets more refused requests |
| The controller as it was | On 1,000 nodes, two cuts that only seemed vain lifted a real limit, and 21% were refused | A cut counts as having worked once the strays that it implies stay away |
| A cut is a test only if the nodes kept to it | That seed failed as before, and strays held a small shop back in 18 starts of 300 | Dropped |

## Costs

- A node takes 7 calls of a kind on trust, where it took 11, and a cluster of one node 7 where it took 33.
- A run keeps its weight in an overloaded sale, about 7% of the turns. It used to get none.
- Release 0.6 reads the same rounds, and the new signs follow its last field. While a node of 0.7 is the owner, nodes of 0.6 hear of no slow lane.

## An hour's brownout

`LongBrownoutTest` has a brownout for an hour, at 5 checkouts a second. In one run 60% were accepted, open checkouts and calls together
stayed between 42 and 80 in each minute that we looked at, and all was final 60 s after the heal. It counts open work and not bytes.

On real processes, `brownout.json` ran once at 2,000 a second with its bad weather stretched to an hour (801a0d04). The nodes shared 16 cores with tests, at a load of 50 to 150.
They accepted 4.39 million of 7.38 million checkouts, **all was final 29.5 s after the heal,** and the audit was clean.

| On the three nodes | Minutes 10 to 20 | Minutes 50 to 60 |
| --- | --- | --- |
| The least heap after a collection, MB | 471; 415; 509 | 531; 458; 459 |
| The most resident memory, MiB | 2,389 | 2,416 |
| Open files, at minutes 12 and 55 | 202; 200; 199 | 215; 216; 209 |

There was no full collection. The slow growth of the open files wasn't traced. The run's verdict was FAIL for one limit of that workload: reads took 368 ms at p99, where it allows 250.

The brownout with node faults at 25,000 a second has run only once, and was final 25.6 s after the heal (4f5fc4a0).

## What can't be mended here

The other late payments in the known defects come from a fault that is still going on. [Passed shoppers](bugs/passed-shoppers-wait-minutes.md) need more calls than the fallen rate allows in a minute.
[A repeat](bugs/repeat-gets-429.md) can't be told from a new order without the shard that is overloaded. A payout that names no gateway must hear from every ledger shard, since the silent one may have the
bank transfer that emptied a gateway (`GatewayFundsTest.aShardThatIsSilentDoesNotCountAsEmpty`).

## On real processes

At 4f5fc4a0, the brownout with node faults passed at 25,000 a second on 12 cores, and all was final 25.6 s after the heal. That was one run, beside other clusters.
`far-apart.json` at 500 added 179 and 171 ms at p99, in turn with 256 and 214 for 0.6.0, whose runs waited longer for the host.

## The values in 0.7.0

Busy lanes share the rate by weight: captures 40, checkouts 25, reads of challenges 20, voids, refunds and single payouts 8 each, polls 5 and payout runs 2.
The queue rule's patience is 2 s, but 1 s for manual captures and 0.5 s for runs. The window is 12 s in place of 7.5 once an outage is over. While payments wait, the settlement feed gets at most a fifth of the rate.

With no declared rate, refunds, payouts, cancels and manual captures start at 21 open calls of each kind, and 7 on a node. A request waits up to 2.5 s for that to grow, and then gets 429.
A payout run starts at 10 payouts a second on each node. While most replicas of a shard are out of reach, the silent nodes keep their part of a declared rate.
