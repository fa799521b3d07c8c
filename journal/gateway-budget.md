# One budget for each gateway

**Problem.** [Each node guessed alone](gateway-capacity.md) at a limit that all share, and couldn't tell its peers' excess from stray refusals. Five detectors had grown to correct each other,
and nine bugs of late or refused payments stayed open. Of 300 seeds, `waiting-crowd` failed 24, `payout-run` 9, `pending-payouts` 7 and `capture-burst` 5. The missing fact was what the other nodes send.

The owner and its lease are still as told here. The queue and the rules of admission have since been [rebuilt on fair lanes](fair-lanes.md).

**Decision.** One owner sums all nodes' counts, runs the only controller, and tells all the same lease: the rates and the totals. Each node works its share out from its own part of those totals, so
a lease has the same size for 3 nodes and for 1,000. Shares follow demand, which makes the nodes' queues act as one. [The manual](../docs/operating/overload.md) has the behaviour, and 7d947643 the old code.

| Choice | Instead of | Because |
| --- | --- | --- |
| Whoever needs an owner becomes it | The directory's leader (not built) | It works while the directory is down, and a healthy gateway causes no message |
| Rounds go down the existing scatter-gather tree | Reports straight to the owner (not built) | No node talks to over 17 others, except to call the absent |
| Only checkouts' refusals limit the whole gateway, and each other lane has the same controller to itself | Judging whose trouble a refusal is | That judgment took three of the detectors |
| `refund_rate` and `payout_rate` beside `rate` | One rate | A limit on refunds alone can't be declared as the whole gateway's |

## Results

Simulated, with seeds 3001 to 3020, which had no part in any choice. None failed. Twenty seeds can't show a failure rate of a few per cent, so these don't prove that the rare failures are gone.

| Suite | Checkouts accepted | Calls refused | Besides |
| --- | --- | --- | --- |
| `brownout` | | 5.2% | 99.9% of the capacity used |
| `payout-run` | All | 5.1% | The run took all the spare calls. The old code, on seeds 1 to 8, had 3.6% refused and failed one |
| `capture-burst` | All | 4.4% | |
| `pending-payouts` | All | 10.5% | |
| `waiting-crowd`, `stray-refusals` | All | | |

`ManyNodesBudgetTest` runs the real budgets and rounds without the shards, at three times the capacity. The owner dies with half of the nodes. The table has seed 1. A run in which a third died had 7 to 8 packets a second from each node.

| Nodes | Calls a second | Capacity used | Refused | Slowest checkout |
| --- | --- | --- | --- | --- |
| 12 | 100, learned | 91% | 2.6% | 5.8 s |
| 100 | 3,000, learned | 91% | 2.4% | 5.8 s |
| 1,000 | 3,000, learned | 92% | 2.3% | 7.0 s |
| 1,000 | 1,000, declared | 89% | 0 | 6.7 s |

On real processes, one run each:

| Run | Result |
| --- | --- |
| `./tpay bench workloads/brownout.json --base 25000 --server-cpus 0-17` at 5db04082, on 32 cores of an AMD EPYC | Passes: 0.71 of the base completed, 2.3% throttled, all final 32 s after the heal. The CPUs waited 15 s for the host. 0.2.2 had 0.75, 1.6% and 26 s |
| Three nodes of 0.4.0 at three times a gateway of 100 calls a second, of which one and then two restarted as 7a836f4e | Passes: 92 to 95% of the capacity completed, and 6.7% throttled |

## What failed on the way

The model is `RatekeeperTest`. "Held back" counts the starts of 300 in which strays cost over 5% of the calls.

| Version | What happened | Change |
| --- | --- | --- |
| The share of strays is that of the one sample that proved them | 62 to 82 held back | It goes on being measured while there is no limit, and the test allows for chance in both samples: 0 to 4 |
| It is also measured under a limit, and one vain cut is proof once strays are known | A real limit among 10% strays passed for strays: 39 to 59% refused | Under a limit only a lower share is believed, and one cut counts only in the minute's retest: 15 to 18% |
| A limit starts at 4% refused | 10% strays held a shop of 20 calls a second down for a minute: 74% accepted | 12%, as before. 12 seeds then passed |
| A refused payout gives its turn back | At a real limit that sent more at once: 11% refused in `payout-run` | Dropped |
| A lane is paced down to 8 a second | A service that takes one refund each 125 ms, with no bursts, got 4.5 to 6 a second | A lane that a cut hasn't cured gets 50 at least |
| Every lane gets 50 at least | A run alone at a gateway of 50 had 20% refused | Only once a cut was in vain |
| The oldest refused call goes first | 45 refunds that are always refused took every turn | It only pauses less |
| An owner shares the rate among those that it hears | When the first half of 100 nodes died, they hid the rest from every new owner. Each took the whole rate, and 56% of the capacity was used | An owner's neighbours head its tree, and one that hears few waits 6 s |
| That wait is 6 s | When half of 12 nodes died, 5 seeds of 10 used under 85% of the capacity, and one 80%. For a time the test hid this by killing only a third | It is 3 s, and half die again: 30 seeds used 89 to 96%. A side that is cut off now takes the whole rate 3 s sooner |
| Before the upgrade, each node runs the same test for strays | The old mistake: 55 to 62% refused in 3 seeds of 6 | Alone it takes five vain cuts: 6.2% on average. Raising the suite's limit to 15% after a seed had 10.5% was a mistake. It is 10% again, which 3 seeds of 30 exceeded until [the nodes shared the budget](bugs/nodes-overrun-gateway-before-upgrade.md) |
| Only the calls' pauses slow a node until the first lease | A burst of captures went out three times: 15 to 18% refused, and `capture-burst` failed 3 seeds of 12 | Spreading first repeats over 2 s failed 3 of 24, and all requests 1 of 24. Over 4 s, none of 16 |
| Checkouts have no share | They queued behind such a burst, and 7% were refused | They get a quarter |
| A shopper's read keeps its place in the queue | 800 that were queued under a first, high estimate kept checkouts out: 4 seeds of 12 | It steps back to the polls: none of 24 |

## Which rules are needed

Each was switched off at 13d4254b. The last three rows were switched off together.

| Without | Result | It was |
| --- | --- | --- |
| A slow lane's own pace | 198 to 725 refunds were late, in 6 seeds of 6 | Kept |
| Hurrying the oldest refused call | One refund was late in 2 seeds of 6 | Kept |
| A lane's floor of 50 among strays | The test of a limit on refunds failed 6 seeds of 6 | Kept |
| A refused capture going first | Its test failed 6 seeds of 6 | Kept |
| Spreading calls out before the first lease | `capture-burst` passed 9 seeds, but with 7.0% refused, against 3.5% in 5 | Kept |
| One cut as proof in a retest | Two cases of `RatekeeperTest` failed | Kept |
| Ranking often declined reversals as polls | Its test passed 6 seeds, which doesn't show what they would cost at a full gateway | Kept |
| A wider window for work that yields | A run got 30 places in the queue, of its 50 | Kept |
| Dividing the shares by rank; excusing a lane's refusals by the checkouts' | Nothing failed | Deleted in d94328bc |
| Raising the known capacity between cuts | Nothing failed | Deleted in d94328bc |

After that, seeds 4001 to 4040 of `payout-run`, `pending-payouts`, `waiting-crowd` and `capture-burst` passed, and 20 each of `brownout`, `lost-owner` and `declared-rate`. `stray-refusals` had [a rare failure](bugs/strays-bring-the-limit-back.md). That is fixed (d8b870a5), and its 100 seeds now pass.

## Costs

- **Size.** We expected to halve the code, and didn't. With the scheduler, it had 2,164 lines and 96 named constants, and has 1,852 lines. It had 1,772 and 42 before the slow start of runs and the watch for bursts came back. The detectors' 823 lines became about 260, but the lease and its rounds take about 290,
  and the queue, the slow start, the backlog of an outage and the scheduler's meters stay.
- **The rule of admission has four paces:** the leased rate, a slow lane's, the node's own lately, and its best before an outage. A gateway that is silent, or has refused nothing, shows no rate.
- **More nodes than calls a second.** While such a rate is used up, [calls wait for the owner](bugs/many-nodes-overrun-small-gateway.md).
- **Reads of the feed** count [only against a declared rate](bugs/declared-rate-is-exceeded.md).
- **Under a declared rate every call takes the node's lock and queue.** That wasn't timed.
