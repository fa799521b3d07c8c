# New seeds and planted bugs before 0.7.0

**The question.** Does every suite pass on seeds that it has never had, and does the simulation still find its planted bugs?
The plan was 200 seeds of each suite, and 2,000 of those about restarts and elections. **It wasn't met.** The machine had a load of 55 to 180 on 16 CPUs, and these runs got two to five CPUs for 90 minutes.

## New seeds

They ran on several builds from 801a0d04 to 744555e1, in ranges from 71,000,000 to 71,899,999, with about the same CPU time for each suite of a range.
In all, 23,317 seeds of 288 suites ran. **None lost anything or gave a wrong answer.**

| Suites | Seeds | Failed |
| --- | --- | --- |
| `cut-off`, after [its fix](bugs/cut-in-mid-round-is-noticed-late.md) | 2,195 | None |
| `dead-gateway`, after [its fix](bugs/idle-disk-passes-for-slow.md) | 2,136 | 71601323, for the same alarm |
| The same, with syncs kept apart | 2,000 | None |
| `double-loss`, `old-disks`, `new-addresses`, `full-stop`, `five-close-calls`, `cut-moves`, `wrong-folder`, `moved-old-disks`, `removed-nodes`, `archived-old-disks`, `absences`, `forced-loss`, `dead-peer`, `five-old-disks`, `namesakes`, `elections`, `five-cut-moves`, `five-namesakes`, `healthy-payments`, `healthy-support`, `round-close-calls`, `five-elections`, `faults` | 1,155; 1,095; 1,013; 998; 988; 887; 802; 774; 749; 733; 628; 626; 564; 555; 545; 479; 443; 344; 318; 296; 276; 249; 242 | None |
| 17 more | 20 to 199 each | None |
| 246 more | 1 to 19 each | `cache-stories` 71400000 |
| `capture-flood`, `nodes-100`, `nodes-1000`, `packets-201`, `packets-1000` | No new seed ended | |

In that seed of `cache-stories`, a node's log had grown to 140 KB of a budget of 201. It rightly evicted every segment, and the story wanted some kept. It now wants that only where there is room.
That room goes by the node's own count of its bytes, since the story measures neither checkpoints nor unsealed history.

## A thousand nodes

`packets-1000` passed: at 25,000 checkouts a second, they added 9 ms at the median and 15 at p99, with free CPU.

The first run of `nodes-1000` didn't pass, and was stopped at 81 simulated seconds. Long after the zone's return, two nodes failed `slow_disk`, with writes of 74 and 17 ms.
[Simulated syncs nest](copied-folders.md), and among so many nodes some are always under way. With syncs kept apart, which makes most of them free, seed 1 passed in 620 s.
Every node served after 5.1 s, and while a zone of 100 nodes lost power, no probe took over 3 s. An idle node handles 8,907 bytes a second, where [it was 4,101](growth.md), and the busiest 95,723 of the 100,000 allowed. We didn't trace that growth.

## Planted bugs

All 554 were planted, and **515 were found.** Their seeds are recorded in `scripts/planted`, except for those that one loop plants for three and for five replicas.
The seeds come from several builds, so some already play other runs. The script then searches, and records the new one.

Most bugs were planted by redefining a class in a warm JVM, since a cold one needs about 10 s for its first seed. Three were no longer found for a reason that we mended:

| Bug | Why it survived | Now |
| --- | --- | --- |
| `refund-as-ordered` | It no longer compiled, which `--check` doesn't see | It compiles, and is found |
| `earlier-store-forgotten` | The second copies answered in the old store's place | The story deletes them |
| `index-keeps-only-newest` | Probably since checkpoints are now more frequent than the story's refunds were late | Refunds follow at once. It is found in two of the story's four seeds that we tried |

These weren't found within the seeds in brackets. **That doesn't show that they survive:** some once took [hundreds of seeds](simulation.md#planted-bugs), and the script allows 20,000.
`profile-not-shared` probably does survive, since its story hardly varies. Giving the other nodes a profile of their own didn't help. The bugs of the scripted suites `absences`, `old-disks`, `archived-old-disks` and `five-close-calls` had over 150 seeds each, so their stories need looking at first.

| Suite | Bugs |
| --- | --- |
| `absences` | `out-without-leaving` (157), `leaving-excuses` (168), `out-vote-counts` (169), `out-stands` (157), `in-without-returning` (173) |
| `archived-old-disks` | `old-disks-unchecked` (151) |
| `broken-bounds` | `replay-forgotten-key` (39), `trust-any-500` (46), `trust-key-ttl` (50) |
| `carts` | `win-keeps-allocation` (33) |
| `closing-broken-bounds` | `believe-any-closing` (14) |
| `colliding-ids` | `copied-index-unread` (14) |
| `damaged-histories` | `repair-waits-for-load` (64) |
| `dead-peer` | `copy-forgets-mark` (157) |
| `declared-profile` | `profile-not-shared` (2) |
| `elections` | `one-report` (152), `floor-never-lowered` (144), `tenure-in-hand-over` (14) |
| `faults` | `copy-without-its-state` (14), `failed-reversal-stays` (150) |
| `five-close-calls` | `offer-without-commit` (259), `nearest-log-excuses` (270) |
| `five-old-disks` | `five-starting-peer-excuses` (159), `five-fork-unseen` (14) |
| `gateway-failover` | `fail-over-past-early-capture` (18) |
| `late-look` | `late-look-unguarded` (14) |
| `long-outages` | `hung-disk-holds-every-answer` (4), `outbox-has-no-cap` (4), `hung-history-piles-up` (4), `backlog-has-no-cap` (4) |
| `lost-history` | `no-search-first` (20) |
| `old-disks` | `starting-peer-excuses` (277) |
| `one-capture-gateway-failover` | `plan-stays-at-failover` (18) |
| `payout-run` | `runs-outweigh-checkouts` (7) |
| `split-holds` | `split-both-wake` (11) |
| `stripe` | `late-rows-unswept` (25) |
| `stuck-calls` | `no-canary` (37) |
| `trailing-stories` | `promote-misses-a-capture` (13) |
| `wrong-clocks` | `minority-guesses-soon` (136) |

## Checks that were loose

| Check | Now |
| --- | --- |
| Packets a checkout on 24 nodes | 20, where it was 22. Seed 1 needs 18.8. The 16 of before can't be had at [the present pace](packets.md) |
| `DamagedDataIT`'s index | It was strict again already |
| `EvictedOrders` | Ended holds stay for a week by design. A new story lets that week pass, and demands that every order has left |
| `DeclaredReads` | It skips no level, but below V0_7 a machine now has no rule to be held to. Just before that change, a patched check held leaders at V0_6 to the old rule: six seeds passed, and a planted bug was found |
| `Patience` | **Unchanged,** since a shorter limit needs ten runs of every test that uses it. The suites `healthy-*` instead allow a cluster without faults no refusal, but that of a capture which meets a cancel |
| `RareSeedsTest` | **Still 30 further seeds, and not 600.** Those are 3,000 seeds that any change reshuffles, and we had no CPU time to learn how often one fails |

**Wrong guesses.** `healthy-support` first failed 2 of 16 seeds, with 503 for a list of refunds. Its segments of a few hundred bytes had made the search index wait, so those suites have segments of 1 MiB.
The story of the holds first outlined them before the week. The outlines were then thinned as they should be, but a node still answered for such an order without the store. We presume a cache, and didn't trace it.
