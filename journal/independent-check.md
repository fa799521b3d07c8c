# The independent check

The simulation, the audit and the product had the same authors, and so could share a wrong idea. `testing/blackbox/` was written
from the promises and the manual, without reading the simulation's checks or the audit. It read the simulated gateway's
source for the form of its record, and the product's for flags and field names.

```sh
node testing/blackbox/run.mjs [--seed N] [--only SCENARIO] [--at-once N] [--round-trip MS] [--upgrade-from FOLDER_OF_JARS]   # Linux, Node.js 20 and `ss`
```

Sixteen clusters run side by side (on 8 cores, give `--at-once 1`), each with its own gateway and 110 checkouts a second, plus cancels, manual captures, short
timeouts, duplicates, racing refunds and payouts, reads, and 14 holds a second that stay open for up to a minute. Every attempt goes to a random node and is recorded. A tenth
of the gateway's calls are dropped, held up or answered 500. The seed fixes the payments and the victims, not the timing.
In all but the two restores, 14 readers page through the whole journal, statements and checkouts' entries, each page at a random node.
With `--upgrade-from`, `callbacks`, `rolling`, `upgrade` and `old-backup` start on that build, and each node that restarts comes back on this one.
The last two need it. `five`, `growing`, `overlaps`, `overload`, `dead-peer` and, once upgraded, `upgrade` also have 9 orders a second each
of per-leg capture, pending funds and 3-D Secure. `--round-trip` delays all bytes between nodes.

| Scenario | Faults |
| --- | --- |
| `five` | Five nodes with the default replicas. Two are frozen; two are wiped; three commit alone and two of those are wiped; all are killed and two return on old disks; one restarts beside a dead one, and beside two that died 21 s and 30 s before |
| `growing` | Two nodes join three, and the shards split by themselves, then twice on request. During a split its leader is killed, its leader is wiped, and all are killed |
| `overlaps` | Six times a leader goes unheard for 200 to 600 ms, and is then killed, wiped or frozen |
| `overload` | 350 more checkouts a second meet a gateway of 900 calls a second, and a kill. Then 600 more meet four stalls of a majority. Each crowd must get some 429s |
| `callbacks` | 95% of captures are `pending`, for 400 ms at the median. A leader is killed, frozen, deaf, mute and stopped by SIGTERM, and then all are killed, among planted breaks and chargebacks. Each fault must meet a checkout with one capture settled and another pending. Then four stalls of 250 ms |
| `crashes` | A freeze in a 30% brownout; an empty disk; an old disk; all nodes killed at once |
| `partitions` | Through TCP relays: a node is deaf; is mute; one link loses one direction; a node is cut off. Held bytes arrive at the heal |
| `joining` | A node joins, and one end of a move is killed within 200 ms of seeing it. Then a dead node is removed |
| `draining` | A drain, with such a kill and the leaver frozen. Then the leaver is removed and its data deleted |
| `finance` | Two payout runs, each with a kill; 20 planted breaks, 100 chargebacks and 20 returned payouts |
| `restore`, `old-backup` | A backup under load, chargebacks and returns, the loss of the cluster, `restore`, `promote` and at once a kill, clients that send everything again, and `recover` to its finish |
| `dead-peer` | Beside a dead node, one is stopped at once and one is wiped 20 s later. Then all crash, two return, and `start-without` |
| `upgrade` | One node goes to the new build and back, then all are upgraded, among rows that the old build can't book. The old build must then refuse the folder. Then all are killed, and again during a split |
| `late-facts` | Every kind, whole and in part, also on open checkouts. One node or all are killed just after a late failure's only callback is acknowledged |
| `rolling` | Each node is restarted in turn, two by SIGTERM and one by a kill. |

## The promises

Numbers are those of [Guarantees](../docs/concepts/guarantees.md). Each check also runs on one or more spoiled copies of the record, and a
full run fails unless every one of them is noticed.

| Promise | How it is checked |
| --- | --- |
| 1 Saved work survives | Whatever any client saw is there at the end with its request's fields, and no later read was a 404 |
| 2 At most once | The gateway's record has one success for each step, and none that nobody asked for |
| 2 Final within 60 s | A client heard the final status within 60 s of the heal |
| 2 A final status is true | Completed: each leg captured. Compensated: no hold, and all refunded. Likewise refunds and payouts |
| 2 Final means final | No operation succeeded after a client heard the final status, and none is pending |
| 3 Balanced | Every entry, and every trial balance read under load |
| 3 The right entries | Each outcome has exactly the postings of the table of kinds, and no entry lacks an outcome |
| 3 Equal to the gateway | Clearing equals the settlement feed for each operation and currency |
| 4 Statuses | For any two answers that don't overlap in time: version, status, reason and each leg's status only move on |
| 4 Balances | At least what was acknowledged or read before the read began; at most what was asked for before it ended |
| 5 Refusals | Half of the clients walk away from a refusal. Their ids exist neither in the cluster nor at the gateway |
| 5 Codes | Only documented statuses; `retriable` and `Retry-After`; 409 for a reused id, and each other 409 only for its own call; 200 exactly when final |
| `already_paid`, `never_made` | The gateway paid it and the break is the right one, or it hadn't made it. Either way it is neither saved nor in the journal |
| A restored copy | Until `promote` no write reaches the gateway, no webhook is sent and no work is taken. Until `--resume` nothing is asked of the gateway, and within 60 s of it every saved checkout is final. A lost cursor gets 410 |
| Holds | One stays `authorized` until a client asks otherwise, and ends 7 days after its creation |
| Legs | Each answer foretells the leg's end, also when calls race. A leg is captured once, after its call and before it reads `captured`, with its share of fee and tax and one event. The rest of the hold is voided |
| Pending funds | Until the release a leg adds nothing to the payable balance. The release comes once, with one event, never before its call or time, and reads the same ever after |
| 3-D Secure | No capture without a pass before `expires_at`; no timeout before it; one event for each step |
| A final checkout | Only `refunded`, `charged_back` and `version` change, never the amounts alone, and `refunded` is the sum of its refunds |
| Restored keys | Each gets 401 at every node until it is reinstated, and one that was revoked after the backup stays out |
| 5 Payouts | In journal order no reservation leaves a debt, and none fails while its funds were surely there |
| Cancel, capture | The answer foretells the end |
| Reasons | A decline exists, a cancel was sent, or the timeout had passed |
| Refunds | Within the leg; a full one returns exactly its fee and tax |
| Runs | Every due balance is paid whole and once, a held seller isn't, and the summary adds up |
| Breaks | Each planted one is found once with its cause; every other has a true cause |
| Late facts | Each is listed once, with one event. For every leg, the seller's share, `refunds_due` and the breaks are worked out from the gateway's record |
| Journal, events | A reader that follows the cursor from node to node gets each item once, and in time for `more: false` |
| Exports | Pages of 777 to 10,000 hold the final journal's very entries, once, in each seller's order, and all that were acknowledged or read before |
| Statements | Exactly the period's entries as of the first page, in either order, with its ends on an entry's millisecond. Opening, running and closing balances are recomputed |
| A checkout's entries | Only its own; all sales and reversals once it is final; each refund and chargeback that was known |
| Stalls | No checkout is refused while one node, or all, stand still for 250 ms |
| Webhooks | Every event arrives, signed |
| Operations | Replicas recover, moves end, writes go on in a partition, `verify` passes, `reconcile` exits as it should |

A restore takes back the answers since its backup, so those count as unknown. But each final one that left a trace at the gateway must come back, with its reason. No final status or entry is excused.
These count as true only after a restore, as the manual says, and only where the gateway's record shows that nothing better can be known:

| What | Only if |
| --- | --- |
| `timed_out` before its time | All captures were due at the loss, some were never made, and nothing was declined or voided |
| A `declined` leg with no capture | Its capture was asked for before the backup ended |
| No `per_leg` | Every leg's cancel was sent, and a lost cluster of 0.3 voided the hold |
| No event for a pass | The lost cluster charged the shopper after the backup began |
| A payout that its balance doesn't cover | The lost cluster made it |
| A break | It is a row of the lost cluster's that the backup lacks or had open, and it ends as matched |

Both restores have legs that end alone, pending funds and challenges. A backup of 0.2 can't, so there they begin once it is restored.

**Not checked:** power cuts (a kill keeps the page cache), full disks, clock jumps, expired gateway keys,
3-D Secure on a manual checkout, an unreported pass at a throttling gateway, the amount of `charged_back`, the 2 s failover, high rates, HTTP/2, TLS, keys and scopes, bad input, statements as CSV, timelines, tax, adjustments,
schedules, a hold on all sellers, the rounding of partial refunds, and the console. Nor are these, which the simulation
or an integration test has: a gateway that rejects a call for good, a gateway's new address, `--accept-data-loss`, callbacks
before a restored cluster has its secret, and an id that is used for another amount after a restore. Its load is too light
for a busy hand-over or the door's limits. It also leaves out a long brownout, a silent gateway, `until=authorized`, the void after 7 days, a resend with its
fields reordered, a callback with a bad signature, a failing webhook receiver, pauses, a canceled run, `verify --since`, roles, zones and the rebuild after 60 s.
The load is too light to fill the door's queues, to leave shards several pages apart in the feed (it reaches three pages), or
to be sure of 16 paused journal pages on a node. Restarts read the log's padding, but only a power cut could tear it.
It waits for `/readyz` but never judges it, and its clients call a node whether it is ready or not. So no node takes over
another's clients. It removes only a dead or an empty node, never a live one with shards, which run 28 did once. It doesn't cancel a drain, see
a removed node leave the list or join again, time a SIGTERM or a warm-up, or read the compilers' priority.

## What it found

The first four were in a restored cluster. The simulation's `restore` suite lets the keys expire, heals the gateway before the
restore, and has no refunds or cancels, so it met none of this. 5826920 fixes the first two, and adds the `resend` suite,
which fails at seed 1 with either fix taken out (`scripts/plant-bugs.sh outwait-every-key give-up-while-searching`).

1. **A checkout could stay `compensating` for ever.** It had completed and been refunded after the backup. Sent again,
   it timed out or was cancelled before the searches had found its captures, and the gateway declined its reversal
   every time. One without a refund was undone although its goods had gone. Now it can't be given up until a search shows
   that the old cluster didn't complete it. That replaced a fixed 30 s without timeouts. Reversing only the unrefunded
   rest was no option, since the gateway doesn't list a capture's refunds.
2. **Checkouts ended more than 60 s after the heal.** Every key counted as about to expire, so each stored 500 was
   outwaited for over 30 s, and the old cluster had left some twice in a row. A key can't be older than both its intent
   and the backup, so that is now its age. With a backup older than the keys, the wait remains.
3. **The reason of a checkout that was undone after the backup became `canceled`.** Version 0.1.0 said so in its manual, and
   the check excused it. [Voids now carry the reason](backup.md#not-answering-wrongly), and the excuse is gone.
4. **A payout that was sent again read `failed` though it was paid,** if the balance didn't cover it a second time after
   `recover` had charged it. That was 16 of 22 in run 4. It now gets 409 `already_paid`, which names the break and saves
   nothing. Ending it `paid` would be kinder, but needs a reservation that the balance doesn't cover, against promise 5,
   or the break's charge taken back first, which isn't always enough. Neither was built. To keep the stored formats, the
   break is found in a map in memory, filled when a payout would first fail. That reads all of the shard's breaks in one
   turn of its lane, which wasn't timed with many. A payout that has no break yet, as one still pending at the gateway, could
   still read `failed` in 0.1.0, and now gets 503. The check no longer excuses any payout's final status, and accepts the 409 only if the gateway
   paid and the break is the right one. Two runs of `restore` at seed 101 broke nothing. In the second, made to count them,
   14 of 16 forgotten payouts got the 409 and 2 ended `paid`.
5. **The simulated gateway's clock could start behind**, by 26 ms or more in run 8, where 69 authorizations seemed to
   precede their checkout's first request. It read two clocks with a gap between them, and now takes the best of five readings.

A second reading, of everything since 0.1.0, found these. It found no way to lose data or to start an id twice.

6. **A timeline showed a capture as open with nothing being done about it,** while its success waited for its siblings.
   5755703 had dropped it from the driver to spare the collector, which was word for word the planted bug `call-not-driven`.
   The simulation's `console` suite failed at seed 2. f0c81fd keeps the capture's reference alone; its cost wasn't timed.
7. **The check had got weaker.** Limiting `already_paid` to a PUT let that code pass as the 409 of a cancel or capture, by
   falling through to a rule that took any code. f48546a gives each call its one code.
8. **An upgrade can hold a compensation up.** Voids and reversals now carry their reason, so a key that one release used
   and the other replays gets 422. No money moves twice. The new release searches and, if need be, outwaits the key; in run
   11 the last payment ended 37 s after the heal. By its code, 0.1.0 keeps replaying until a callback or an upgraded
   leader takes over, and it can't apply the three commands that only a recovering cluster writes. The changelog says so.
9. **Found by reading, and in 0.1.0 too.** A restored cluster looks for signs of undoing under the void's reference
   and each reversal's *first*. If the old cluster was lost with no void made, and with a reversal made only at a later
   attempt because the first had a 500, it saw none and could complete the checkout. A later attempt now waits for the
   void. Making every reversal wait would have added a round to one checkout in a hundred. The simulation checks the order in every run with payments.

A third reading, of 208facb to 4d00bb1, found no fault in the product and four gaps in the check. Only a tenth of captures were
`pending`, and briefly; nothing read statements, a checkout's entries or pages over 1,000; nothing stalled a node; and
legs' statuses, where an unsaved capture would show, weren't compared. In run 19 each fault of `callbacks` met 45 to 65
half-captured checkouts. The stall's step tells the builds apart, but narrowly: 208facb refused 1 of 832 requests.

## Before 0.3.0

Eight sets of changes had landed side by side, each tested alone. Runs 30 and 31 found one fault between them, and a reading of
the tests that their authors had changed found two more. Run 33, after commits had been overlapped, found the last.

10. **After an upgrade, a webhook without `types` missed every new kind of event:** 26 of 11,837 in run 31. Release 0.2 stored its own
    list in place of the default. That list now reads as "all", and a webhook saved since says whether it is.
11. **An election shrank a queue's room,** since writes that waited for it didn't count towards the pace. In the model, 0.1% of the next half
    second's checkouts were refused, and the test's wait had been raised from 1,100 to 1,300 ms to pass. They count now, and the wait is 1,100 again.
12. **Not fixed: nodes can take each other's excess for stray refusals.** In `AdaptiveRateLimitTest`'s model without retries, three nodes that offer 2.5 to 4 times a
    capacity of 40 to 100 calls a second stay at 50 to 63% refused. Clients that each wait for their answer would offer such a load. The gateway stays full,
    so no throughput is lost, but the order of priority is. At 3,000 a second and above it doesn't happen. Judging strays by the least share seen under the limit
    cured one of the three cases, and was dropped. It wasn't reproduced on real nodes.
13. **During an upgrade, a leg went from `canceled` back to `pending`,** on 15 checkouts. Since captures may leave early, an undone checkout's legs
    stay `pending` until its end, but 0.2 shows `canceled` at once. Asking the cluster's level would have left the same fault for checkouts that are
    open when it rises. So a checkout now stores whether its captures were in doubt when it was given up.

| Changed test | Verdict |
| --- | --- |
| `Restores` | Had lost the check that payouts can't be resumed past the recovery. It is back, for refunds too |
| `BackupIT` | A `distinct()` let any operation be booked twice, or be both booked and a break. Now only the recovered payout may be both |
| `LateFacts.checkLegBreaks` | Stricter on amounts, but no longer looked at the operation that a break names. It does again |
| `WalTest` | A sorted list could repeat or invent records. It can't now |
| `RocksIndexTest` | Accepts a refusal to open, since the rebuild moved to `HistoryFile`. `HistoryTest` now checks that rebuild |
| `GatewaySettingsIT` | Killed the misled node as soon as it was unready, so it had no time to make a call. Checkouts now run beside it |
| `forced-loss` | Checked only that replicas agree. Now later saves must last, and the abandoned node's return must change no answer. Our first version demanded that the last writes be lost, which isn't promised, and failed at seeds 5 and 9 |
| `AdaptiveRateLimitTest` | Its bound had gone from 8% to 10% for one case, of 9.3%. That case keeps 10%, and the other 15 have 5%. The model without retries is back at the sizes that pass; see 12 |
| `FeedReadingTest` | Odd rows became breaks, as they must. Its search case predated the matching of answers, and now covers a wrong reference too |
| `EarlyResends`, `SettlementFileTest`, `RocksLibraryTest`, `FinanceIT`, `TessalyTest` | As strict or stricter |
| `MemoryFile` | Stricter: a disk that counts as damaged is excused from the comparison of histories, and a repaired one no longer is |
| `early-resend`, changed again | Narrower: it waits for settled leaders, so it no longer meets a hand-over just after a pending payout is sent again for another amount. That payout then waits for an operator |
| `FailingNodeIT` | Expects a full node to step aside, as it now must, and checks its 429 only if one comes. `node-health` has the case of all disks full |
| `RetiredCallbackSecretTest`, `EventsIT`, `PaymentCommandsIT` | As strict or stricter |
| `GossipPeersTest` | The push that its model gained is one that `Membership` makes |

**One limit of this check is looser.** After a restore, a hold's cancel gets 503 for 65 s, where 0.2.2 took 34, so 24 holds of run 31 ended over 60 s
after they were sent again. Promise 2 counts from an accepted cancel. Such a cancel must now be accepted within 85 s, and every other checkout keeps its 60.
[0.4.0](recovery.md#deciding-nothing-again) took that allowance out.

## The rest of 0.3.0

A checker that had written none of the product extended the check from the manual, and played run 36. It read the product's source only afterwards, to explain 14.

14. **With five replicas, "over 20 s" was too soon for a third crash.** Two nodes died, and a third was killed 21.1 s later and restarted at once. Every shard that
    holds payments stayed down until the dead returned, 32 s later. Nothing was lost. The shards began to take the first node out at 20.0 s and the second at 20.5 to 20.9 s, and three had not got that far.
    It was not fixed when this was written, and `five` keeps its 21 s.

Both the gateway's limit and the cluster's own refused work in `overload`: 11,242 and 197 times. No payment was final late.

The check had one false alarm, three times: the cancel of a leg that was already `declined` gets 200 and changes nothing. It now accepts just that answer.
After the run, `five` gained the step in which three nodes commit alone and the crash after 30 s, and reading the gateway's record stopped holding the shoppers up. No limit changed.

| Changed test | Verdict |
| --- | --- |
| `WaitingCrowd` | Looser: after 3 of 4 seeds failed, its check of unreported passes moved to before the gateway's limit |
| `EarlyCompletionCalls` | Looser: it took either version at any time, so one could move backward |
| `Subscribers` | Looser: after any event that names a checkout, it ignored that checkout's version and returned amounts |
| `ReconcileIT` | Stricter on the exit status, but no longer gives a file while a gateway is overdrawn |
| `ack-before-fsync` | A grosser bug than before, since votes and restart reports skip the fsync too. No planted bug has only a follower's early answer |
| `ReplicasAgree` | As strict: it skips only a replica that unloaded itself while it was being sampled |
| `Shoppers`, `Model`, `FinanceIT`, `Fence` | As strict. With three replicas `Model` demands the same two live peers |
| `early-resend`, `RetiredCallbackSecretTest`, `FailingRelay`, `FailingNodeIT`, `BrokenBounds` | Stricter |

## Before 0.7.0

A model that had written none of the product played an operator on three real nodes, and read the tests that had changed after a failure.

| Tried | Result |
| --- | --- |
| All folders put back with `cp -a`, with `tar`, or copied over the live ones | The shards halted, and no hold read 404. With the originals back, all could be read |
| Two nodes' folders swapped | Both nodes refused to start |
| A folder returns after an empty one has held its place, and then `start-without` | The shards halted |
| The same after its own copy has held its place | **Twelve confirmed holds read 404.** [Fixed](bugs/original-returns-after-its-copy.md) |
| `init` over a lost cluster, beside a feed that is broken in one of 14 ways | Eleven were refused, and **a row that was cut short founded a cluster.** [Fixed](bugs/init-over-lost-cluster-charges-twice.md). That one and the last two were then refused |
| A budget of 1 MB, while old orders are read, refunded, released and charged back. Nodes were killed, frozen, cut off, wiped, drained and damaged, either store was emptied, and both went down. Then came a split, a take-over and a backup's restore | Nothing broke in four runs, two of which began on 0.6.0 with evicted history. Nor did it in one with no archive. Balances, the journal, statements and events were compared with the gateway's record |

| Changed test | Verdict |
| --- | --- |
| `UnknownTransfers` | Was looser: it excused every reversal, every changed body, and every call after a restore. It now excuses only the reversal of a whole capture, and a key that a lost cluster sent |
| `Subscribers` | Was looser: it ignored the audit record of every setting. Those must now arrive, and earlier events must not. They stay optional for a webhook that an earlier release added |
| `Fence`, `StoreOutage` | Were looser, since they judge a call where it starts. `Fence` now also demands that it leaves within the second that the proofs allow |
| `LegModel` | Was looser after any moved chargeback. It now excuses one only where late facts race with refunds |
| `AuditTest`, `ArchiveDrillTest` | Were looser. The first again bounds every saved checkout, and the second fails if it has spoiled no log object |
| `DamagedDataIT` | It again damages a real run of the index. It also failed in 1 of 14 runs, with a shard that never caught up. It could wipe two nodes before the third had mended its history, and forcing that order gave the same failure. It now waits for the repair |
| `RebuiltReplicaTest`, `StateCopiesTest`, `OneLinkTest`, `ReleasedClusterTest`, `SegmentDamage`, `EvictionStories`, `LimitedClerks`, `ReservedSellers`, `GatewayBudgetTest` | As strict, for what the product now does |
| `Flood` | Its checks are unchanged, but it no longer shows that a leader refuses any of 900 orders |
| Still looser | `World.found` skips the search for an earlier cluster, so only `EarlierClusterTest` meets that. `RareSeedsTest` plays 30 further seeds where it had 600. `packets-24` allows 22 packets a checkout where it allowed 16, and needs 18.5. `Patience` repeats refusals for a minute, [outside the tests that limit them](steady-tests.md) |

The change by which a new leader offers a lagging follower all its uncommitted entries (04004742) was read too. That append starts at an applied entry and
commits nothing beyond it, so Raft's own check of the previous entry keeps it safe.

## The release check of 0.7.0

This was a model-run test, by a model that had written none of the product. It listed the promises of the brief and the manual, and recorded every request, answer and gateway operation of six
clusters under faults. Rules written from the manual then judged each record. The tools aren't in this repository. They shared 16 cores with other work, at a load average of 55 to 185, so no time here is a measurement.

| Record | Load | Faults, in turn for about two minutes |
| --- | --- | --- |
| Brownout, five nodes | Every kind of request of 0.6, at two gateways, one of which closes keys | 30% of gateway calls fail. Kills, freezes, cuts, a split and a crash of all nodes |
| Archive | The same, with no closing of keys | Outages of the store and a gateway, a take-over, a wipe and a backup |
| Features | One capture beside a gateway with many, another card from racing tabs, shared disputes, allowances, approvals, reserves and debts | Kills, cuts, a brownout, a split, a crash of all nodes and a wipe |
| Stripe | The same at the fake, with an operator who settles stored 500s | The same |
| Budget, and a trailing archive | The features, beside 3,500 old orders that are being evicted | Wipes, lost indexes, damaged files, outages of both stores, and a take-over or a crash |

The six have about 11,500 checkouts together. The rules cover 138 promises, some only in part. About 160 others, such as those of TLS, limits and the console, were left to other tests.

### What the records found

| Commit | Finding |
| --- | --- |
| 801a0d04 | **A replica that took a peer's index lost keys, and halted in its replay.** It could have gone on with a wrong state. [Fixed](bugs/cut-index-loses-rewritten-keys.md). At 04fa76cb, 11 such copies under load did no harm |
| 2b4ba5cc | Of two records, one failed on a wait of 1 s that took 3 s, and on one order that passed over its first gateway while the nodes were probing that. We put both down to the machine's load, but didn't prove it |
| 9e770f1b | Four of 1,628 refunds stayed open for an operator. A chargeback had overtaken each while it was in doubt, at a gateway that closes no keys. That is [by design](no-new-keys.md), but the manual didn't say so |
| 9e770f1b | After all nodes had crashed in the brownout, shards refused writes for about 26 s more, while they compared their data with the feeds. Two nodes were restarted again in that time |
| ade1dad8 | Nothing broke in 11,788 checkouts. Five payments were left to an operator, as the rules allow |

The rules changed after these failures. They now excuse such a refund if it is listed in time and moved no money, and those refusals for 45 s after such a crash. Three false alarms were mended too:
a run's `returned` grows after its end, a draw on pending funds comes before its refund, and a currency with no daily amount always needs approval.

The records missed [the lost void of a second card](bugs/second-cards-void-is-never-sent-again.md), which struck one order in 6,000 at Stripe's fake. A record has about a thousand.

**Whether the rules can fail.** Each spoiled copy of a record must break the rule that it names. The rules for the new features caught 33 of 33. The older rules caught 77 of 88 in one record.
That record had no case for ten, and one was missed, since its rule needs 200 writes in a store's outage.

### Single tries

| Tried on real processes | Result |
| --- | --- |
| An authorization's second key gets no answer after the first was outwaited (9d9fb3dd) | It was sent again after 5.1 s. Eight orders each paid once, in 40 s |
| A replica loses its oldest, a middle and its newest segment (d70bc3fd) | Each came back as one file, equal to its peer's |
| A run needs the last cent of two gateways, with nodes 100 ms apart (f7e8877e) | Four runs paid all 301 sellers in 7 to 12 s, two of them through a kill |
| A webhook hangs for 45 s, and then answers in 2.3 s (8defbec2) | Retries resumed within 15 s. It had all 800 events after 51 s with 12 shards, but after 77 and 80 s with three |
| A backup's restore loses one capture, another card, a shared dispute and a person's payout | Nothing moved twice, the balances came back, the dispute opened `shares_in_doubt`, and the key needed approval |
| A shipped leg waits for another through a crash, with holds of 60 s | It was captured after 45 s. A cron schedule in Kathmandu ran once |
| Nodes warn of damage in the spare store after a take-over, as was once seen | It didn't show in six take-overs with a spare, none of which was watched for more than two minutes |

### The reproducers of earlier bugs

Of 261 scripts, 260 passed, on commits from 801a0d04 to 935f5c52. The other needs eight idle cores, and its own process ran out of memory. One more couldn't reach its rate at first, and passed at a lower load.
Twenty ran as adapted copies. Most give `promote` or `keep-local` their new flags, or stop all nodes to upgrade from before 0.6.

At 500 a second, `smoke`, `brownout`, `faults` and `faults-short` kept every promise and limit. The drill `gateway-swap` ended twice with no audit, since a command got no answer in time.
This check had no CPUs for the other workloads.

## Runs

The machine had 32 cores and was shared; the check had 16 of them at most, and 8 in runs 11 to 17. In runs 18 to 26 it had all 32 to itself,
and up to run 24 left no shopper out. Runs 27 to 29 had 16. Runs 1 to 4, 6 and 18 to 24 were of the check's
unpushed commits on top of the one named.

| Run | Commit | Seed | Scenarios | Load average | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | 5b38ca6 | 101 | all | 110 to 190 | Stopped with no verdict: starved clients piled up tens of thousands of sockets |
| 2 | a7b20af | 101 | `finance`, `restore` | 90 to 165 | 4 false alarms: the check looked for planted rows in the true record. Its judging of `restore` was too slow, and was stopped |
| 3 | 904d343 | 101 | the other four | 80 to 115 | 3 broken: no write in a partition. The relays shared a starved thread with the clients, and refusals began before the first cut |
| 4 | 8a04b50 | 101 | `partitions`, `restore` | 60 to 95 | Findings 1 to 4 |
| 5 | 34d0ef6 | 101 | all | 65 to 160 | Findings 1 to 3 again, and 26 false alarms: refunds were sent again before their checkouts. 278 s, with two thirds of the shoppers left out |
| 6 | 0fba558, with the fix | 101 | `restore` | 75 to 80 | None broken |
| 7 | 1edaef9 | 202 | all | 45 | None broken in 27,985 payments; 82 s |
| 8 | 1edaef9 | 101 | all | 40 to 130 | 2 broken: manual captures seemed to precede their requests, by 21 ms. Finding 5 |
| 9 | 78b4e1d, with the fix of 5 | 101 | all | 80 to 90 | None broken in 23,106 payments; 109 s, with 38% of the shoppers left out |
| 10 | 45d9eec | 303 | all | about 35 | None broken in 26,107 payments, with 1 shopper left out |
| 11 | f48546a, upgraded from 258d462 | 404 | all, 4 at once | 18 to 22 at first | Failed: three scenarios left out 5.0 to 8.9% of their shoppers. A build and a simulation ran on the same 8 cores. Nothing else broken in 35,967 payments |
| 12 | f0c81fd | 404 | all, 3 at once | 36 | None broken in 33,503 payments; 155 s, with 0.5% left out |
| 13 | f0c81fd, upgraded from 258d462 | 505 | all, 3 at once | 28 | None broken in 33,776 payments; 181 s, with 0.3% left out |
| 14 | f0c81fd, restoring a backup of 258d462 | 505 | `restore`, edited to start on the old build | not noted | 29 of 402 reasons read `canceled`, as the manual says of what 0.1.0 undid. Nothing else broken in 2,674 payments |
| 15 | ffd29c9 | 606 | all, 3 at once | about 40 | None broken |
| 16 | 6e62136 | 707 | all, 3 at once | about 27 | Failed: `crashes` left out 6.8% of its shoppers. A benchmark's tools ran on the same cores. Nothing else broken in 35,395 payments |
| 17 | 6e62136 | 707 | the same, alone on the machine | not noted | None broken in 33,683 payments, with 0.4% left out |
| 18 | 4d00bb1 | 801 | `callbacks`, its first try | 5 at the end | None broken in 11,614 payments |
| 19 | 4d00bb1 | 808 | all, 3 at once | 5 to 6 | None broken in 42,232 payments; 179 s |
| 20 | 4d00bb1, upgraded from 208facb | 909 | all, 3 at once | 4 to 6 | None broken in 42,379 payments; 187 s |
| 21 | The same | 910 | `callbacks`, `rolling`, to see in the processes' arguments that the builds were mixed | not noted | They were. None broken in 17,575 payments |
| 22 | 208facb alone, as a control | 808 | `callbacks` | not noted | Failed, as it should: one 429 in a stall. Nothing else broken in 11,542 payments |
| 23 | 4d00bb1, now with the check of legs | 808 | all, 3 at once | 1 to 6 | None broken in 42,821 payments; 195 s |
| 24 | The same, upgraded from 208facb | 909 | `callbacks`, `rolling` | 6 at first | None broken in 18,169 payments |
| 25 | 758b1f1 | 1010 | all, 3 at once | 7 to 12 | None broken in 43,689 payments; 197 s, with 9 of 33,225 shoppers left out, all in `callbacks` |
| 26 | 73518e9, upgraded from 1e8ae2c | 1111 | all, 3 at once | 2 to 12 | None broken in 43,015 payments; 195 s, with 1 of 32,771 shoppers left out. The processes' arguments showed mixed builds in `callbacks` and `rolling`, and only the new one elsewhere |
| 27 | e1a6e79, upgraded from 0.2.1 | 1212 | all, 3 at once | 20 to 29 | None broken in 43,702 payments; 188 s, with 2 of 33,216 shoppers left out. The builds were mixed as in run 26 |
| 28 | e1a6e79 | 1 | Not `blackbox/`, but a script that wasn't kept: `cluster remove` of one of four live nodes of two cores, in an audited `sale.json` at 300 a second, with no faults | not noted | None broken. Its 12 replicas left in 4.7 s, in which all 214 reads of its `/readyz` gave 200. They gave 503 from about 20 ms after it was seen empty. All 2,347 checkouts with a declined card that were sent to it ended rightly, 223 of them sent while it was emptied. The sale's 16,678 were all accepted and the audit was clean, though `PARTIAL` because of those cards. One node's compilers had nice 0 at 17 s and 5 at 68 s |
| 29 | 46dc2d6, upgraded from 0.2.1 | 1313 | all, 3 at once | not noted | None broken in 43,293 payments; 190 s, with 19 of 33,014 shoppers left out, all in `partitions`. Its load is too light for the rule against surges, which that commit changes |
| 30 | 673b1aa, upgraded from 0.2.2 | 1414 | `rolling`, `crashes`, in turn, as the check was | 5 to 36 | None broken in 11,380 payments |
| 31 | The same | 1414 | `upgrade`, `old-backup`, `late-facts`, `dead-peer`, in turn | 11 to 53 | Finding 10, the 24 holds, and a false alarm: `capture_failed` was taken for an entry of the saga. Nothing else broken in 42,934 payments |
| 32 | 97ff31c, upgraded from 0.2.2, 30 ms apart | 1515 | `callbacks` | 65 to 105 | Failed: 11.6% of the shoppers were left out. Nothing else broken in 16,262 payments |
| 33 | 4ab505f, likewise | 1515 | `upgrade` | about 80 | Finding 13. Nothing else broken in 14,081 payments, so 10 is cured |
| 34 | a0e83ef, likewise | 1515 | `upgrade` | 30 to 65 | None broken in 11,797 payments |
| 35 | d078c0f, likewise | 1507 | all, 2 at once on each of six 8-core machines | not noted | 1 false alarm in 110,752 payments: the check had itself ended a payout with `recover --fail`, and then looked for the gateway's decline. It now requires `declined` of just those |
| 36 | cfaf135, upgraded from 0.2.2, 30 ms apart | 1616 | `overlaps`, `growing`, `five`, `overload`, `upgrade`, `dead-peer`, 2 at once | 38 to 100 | Failed: finding 14, three false alarms, and each scenario left out 7 to 41% of its shoppers. Nothing else broken in 91,561 payments |
| 37 | dbb6af17, 30 ms apart | 1616 | `five`, `late-facts`, at once | up to 49 | Failed: 14 again. After the crash at 30 s, every shard saved again in 12.7 s, where the check allows 10; the cause wasn't found. Nothing else broken in 35,084 payments. `five` was stopped while judging, and its record was judged afterwards without spoiled copies |
| 38 | 7e278433, upgraded from 0.2.2, 30 ms apart | 1616 | All but `partitions`, each on its own 8-core machine | 2 to 3 | Twelve passed, `five` among them, so 14 is cured. `overload` failed, having left out 11% of its shoppers, with nothing else broken. `restore` and `old-backup` failed on 53 and 63 holds, whose captures now get 503 for 65 s after a restore |
| 39 | The same | 1616 | `restore`, `old-backup` | 3 | None broken, with such a capture held to the limits of a cancel. A model's review found that looser than needed: any 503 of a capture excuses it |
| 40 | 7ac90a9c, restoring a backup of 0.3.0 | 6002 | `old-backup` | about 90 | None broken in 8,174 payments, but four checks missed their spoiled copies: see below |
| 41 | 7ac90a9c, with the stricter checks | 7001 | `overload`, `late-facts`, `partitions`, `finance`, in turn, on four shared cores | 76 to 110 | None broken in 43,305 payments, except that `overload` left out 9% of its shoppers, at its crowds' peaks |
| 42 | cb3053a2, also from 0.3.0 and 0.2.2 | 8001 to 8003 | `restore`, `old-backup` | 56 to 89 | None broken in 22,419 payments. Each check that had anything to judge caught all its spoiled copies |

Run 40 showed three holes in the check of final statuses, which other checks had partly covered. It ignored the status of a per-leg order, took a client's refunds for reversals, and never compared `paid` with `returned`.
With every checkout's status reversed in turn, it had excused 439 of 6,610, and now excuses none. The other three copies were spoiled in ways that a restore's record didn't offer, such as a planted break.
In `overload` the crowds used up the limit on open clients, which left out 18% of the other shoppers. They no longer count towards it.

The check itself changed after these failures. After run 1 it got a limit on open clients, ten shards in place of the
default, and nodes without the second compiler. After run 3 the relays got a thread, and a shopper who can't start within
150 ms is left out. Each scenario prints how many were: about 1% in run 7. A scenario that leaves out over 5% now fails, as run 9 would have.
After run 11, three clusters ran at once in place of four, with nothing else on their cores. No limit or workload changed.
