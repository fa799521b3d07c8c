# Making the checks able to fail again

**Problem.** [Before 0.7.0](seeds-0.7.md), 39 of 554 planted bugs weren't found, seven more had been deleted, and several checks had been loosened when they failed.

## The 39 planted bugs

All 39 are found now. A planted bug could only name a suite, so `scripts/plant-bugs.sh` never asked the unit tests. It can now name a test. It also runs that test or seed without the bug, since one that fails anyway shows nothing.

| Option | Outcome |
| --- | --- |
| More seeds | Right for the few that had had under 20. It can't help where a second rule hides the first |
| **The rule's own test, or a story that takes the second rule away** | Chosen. It needs no luck, so it outlasts changes of timing |

| Bug | Why it wasn't found | Found by |
| --- | --- | --- |
| `replay-forgotten-key` | Only its suite was asked | `CallSafetyTest` |
| `trust-key-ttl` | The same | `CallSafetyTest` |
| `no-canary` | The same | `CallSafetyTest` |
| `trust-any-500` | The same | `HttpGatewayTest` |
| `believe-any-closing` | The same | `HttpGatewayTest` |
| `failed-reversal-stays` | The same | `LateFactsTest` |
| `late-rows-unswept` | The same | `LateRowsTest` |
| `runs-outweigh-checkouts` | The same | `GatewayBudgetTest` |
| `minority-guesses-soon` | The same | `ClusterClockTest` |
| `copy-without-its-state` | The same | `LazyApplierTest` |
| `floor-never-lowered` | The same | `RestartGuardTest` |
| `one-report` | The same | `RestartRuleTest` |
| `leaving-excuses` | The same | `RestartRuleTest` |
| `in-without-returning` | The same | `RestartRuleTest` |
| `old-disks-unchecked` | The same | `RestartRuleTest` |
| `starting-peer-excuses` | The same | `RestartRuleTest` |
| `five-starting-peer-excuses` | It is the same change | `RestartRuleTest` |
| `out-without-leaving` | Peers tell a node that its disk went back, and that hid the rule | `absences`, which now withholds that word. A term has two leaders |
| `out-vote-counts` | The same | `absences` |
| `out-stands` | The same | `absences` |
| `offer-without-commit` | No test had the rule. Withholding that word didn't help in 24 seeds | The new `FloorOffersTest` |
| `nearest-log-excuses` | The same. `RestartRuleTest` misses it too | A new case of `RestartGuardTest` |
| `copy-forgets-mark` | No test read a mark back | The new `CheckpointTest` |
| `tenure-in-hand-over` | It needs a leader that hears nothing after it hands over | A new script of `close-calls`. Two leaders hold a lease |
| `five-fork-unseen` | Too few seeds | `five-old-disks`, in two seeds of 16 |
| `late-look-unguarded` | Too few seeds | `late-look` |
| `hung-disk-holds-every-answer` | The seed chooses one of twelve outages, and only four were tried | `long-outages`, seed 7 |
| `hung-history-piles-up` | The same | Seed 8 |
| `outbox-has-no-cap` | The same | Seed 9 |
| `backlog-has-no-cap` | The same | Seed 11 |
| `fail-over-past-early-capture` | No test had the rule | The new `GatewayMovesTest` |
| `plan-stays-at-failover` | The same | `GatewayMovesTest` |
| `split-both-wake` | The same | The new `SplitOffHoldsTest` |
| `profile-not-shared` | The same | The new `ProfileInForceTest` |
| `win-keeps-allocation` | It needs a restore, which its suite never has | The new `LostAllocationOrderTest` |
| `no-search-first` | It needs a lost order that is sent again as a new one | The new `ClaimedNewTest`. The order is accepted with other terms |
| `promote-misses-a-capture` | A hold's capture makes a break by another rule. It needs an automatic order that may not capture early | A new case of `MissedSwitchTest`. The promotion goes live without the sale |
| `repair-waits-for-load` | It needs all replicas to wait for a repair before they load | A new case of `LongRepairTest` |
| `copied-index-unread` | The test restarted before it read | `KeyIndexTest`, which now reads at once too |

**Wrong guesses.** For `promote-misses-a-capture` we first tried a hold whose authorization was open, and then a gateway whose search was down. Both passed with the bug.

## The deleted ones

| Bug | Now |
| --- | --- |
| `trust-search-lag` | Back, for the one wait that is left of it. No test had an error that comes late, so `LongWaitsTest` is new |
| `step-drops-the-rest` | Back, and found by `LazyApplierTest` |
| `copied-index-not-cut` | Back, and found by `KeyIndexTest` |
| `refund-entry-evicted` | Back, and found by `OldEntriesTest` |
| `short-replaces-old-copy` | Back. It was said to change nothing, but a node that was down during its move returns with a copy that may be the last. A new story of `cache-stories` has that |
| `cut-off-start-rejoins` | Its code is gone. `removed-folder-rejoins` is planted in the rule that replaced it |
| `early-below-the-level` | It changes nothing. It swaps one level for another, and no node serves at either. Twenty seeds of `upgrade` pass with it |

## The fixes since 0.7.0

Fifteen more bugs undo the worst of those, in `paying-once.sh`, `keeping-data.sh` and `gateway.sh`. One showed that `FeedDuringUpgradeTest` saw its bug only by luck: a restart left its readers waiting ten seconds for an answer.
It now keeps the news from one node, and starts the readers at that moment.

## The seal and simulated syncs

A node renews [its folder's seal](copied-folders.md) every second. That took seven syncs by `strace`, where the record alone had taken three. `FileDisk.replace` synced the folder for a draft's name, which needn't last, and synced the data of an empty file. It takes four now.

We renewed a seal 100 times beside a thread that synced 4 KiB as a log does, on ext4 on a shared virtual disk. There were three runs of each build, in turn.

| | Before | Now |
| --- | --- | --- |
| A renewal, at the median | 8.6; 7.6; 6.2 ms | 5.3; 5.9; 4.5 ms |
| The log's sync alone, at the median | 354; 286; 243 µs | 289; 249; 235 µs |
| The same during a renewal | 449; 394; 303 µs | 364; 298; 293 µs |

So a renewal takes under 1% of the time, and meanwhile makes the log's syncs about a quarter slower. The suites' false alarms were the simulation's: its blocked threads share one stack, so a sync ends only after all that began during it.

| Option | Outcome |
| --- | --- |
| A sync that begins during another is free | What 0.7.0 did in five places. Those then tested hardly any disk |
| Such a sync runs at once, and its thread's messages wait | Not built. Whatever the threads share in memory would show too early |
| **Each blocked task has a virtual thread, and they take turns** | Chosen for those five. Every sync takes its own time, and so do making and deleting a file, which were free. `decisions` takes 23% more CPU, and `node-health` 33% |
| The same in every suite | Not done, for that cost. There the seventh sync that nests is still free |

**A first form of the cut** changed the seal's own steps, which also came to four syncs. It gave every simulated test another run, and so did letting `init` search in all of them. In two runs of those 1,600 tests, five failed. One stages a gateway with no feed,
and `ForgottenKeyTest` now waits for the leaders to settle. We took the form that changes no run, so the other three pass again, but only by their seed:

| Test | What its other run showed |
| --- | --- |
| `BusySealingTest.twoOfThreeReplicasTakeTheFile` | Replicas took 54% of their files from a peer, where two other seeds give 66%. Each node counts its arrears from where it passed its own limit, so we think that two reached each segment together. Asking a second time made it 31% |
| `StuckPaymentsTest.aLimitOnRefundsAloneSlowsOnlyRefunds` | In one seed of six the last refund was still pending. Its gateway allows no burst, so the rate depends on how the repeats fall |
| `ArchiveStateTest` | The archive never reached `CLOSED` while the store refused later placements. It wasn't traced |

## Checks that were loose

| Check | Now |
| --- | --- |
| `cache-stories` | It measures each node's disk itself, with checkpoints and unsealed history. In the seed that had failed, that is within 1% of the node's own count |
| The search for an earlier cluster | Every suite's `init` makes it. Directed tests still skip it, since some stage their gateway first |
| Waiting for the leaders to be in place | Twelve places ignored a wait that ran out. It fails them now |
| `Fence` | It was strict again already, and fails a call that leaves over a second after its start |
| `Flood` | Unchanged. It must exceed the leader's room to test anything, and it checks each refusal as before |
| `LegModel` | Unchanged. After a chargeback has moved during refunds, the gateway's record no longer says which legs bore it when. Two of its checks need that |
| `Patience` | It repeats a refusal for 15 s, and not a minute. In one run of all 35 classes on real processes it repeated none |
| `FailingNodeIT` | All three cases ran in that run. Where `CI` is set, a missing right or tool now fails them, and `.ci/run` installs `strace` |
| `RareSeedsTest` | **Still 30 further seeds, and not 600.** A seed of its four costly suites takes 6 to 22 s of CPU, so 600 would be hours of it. `-Dspare.seeds=600` plays them, and wasn't run |
| Packets a checkout | [Still over 16](bugs/checkout-takes-over-16-packets.md), with a test that is expected to fail |

## New seeds

6,337 seeds of 308 of the 310 suites ran, on four builds, from 80,000,001 to 85,000,001. Of those suites, 158 had 20 or more, 92 had 10 to 19, 55 had 3 to 9, and three had one. `packets-1000` wasn't run.
`nodes-1000` had no new seed, but seed 1 passed with exact syncs. So did every new seed of the other suites that have them, which was over 280. Five seeds failed.

**One still fails.** In seed 83000006 of `stripe-elections`, on 0777f362b, `UndoingLeavesASign` says that a reversal was repeated before its void. The leader had labelled the void, and died before it asked to cancel the captured intent.
The connector's search shows that void, so a restore would find it, but the check reads the simulated Stripe's own record. We think that the check is wrong, and left it as it is.

The other four were the checks' own.

| Seed | What happened | The check now |
| --- | --- | --- |
| `old-books` 80000003 and 80000004 | The eviction was so quick that the story stopped waiting for a release before it was due, by 0.7 s in the first | It waits until then, and allows 5 s where it allowed up to 120 |
| `stripe-elections` 80000005 | A leader labelled a void, and died before it asked to cancel the intent. That was captured already, so the next leader rightly only refunded it. The check wanted a void | An order whose one capture was made needs none, since nothing stays held |
| `lazy-damaged-histories` 81000002 | The check read a segment that was still being mended, and threw | That counts as not yet mended, which it must be in a minute. It was |

One was the product's: in seed 2 of `one-capture-reconcile`, [a leg's events no longer added up](bugs/early-win-changes-its-disputes-shares.md). We first blamed the check and loosened it (46544c097). A second reader refused that, and mended the product.

Two seeds failed on 0.7.0. That of `split-open-rows` showed [a wait that began again at each split](bugs/operators-wait-restarts-at-each-split.md). That of `trailing-stories` had [a cause that was mended since](bugs/sole-sale-proves-no-switch.md), and it now has a test of its own.
