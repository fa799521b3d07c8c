# The release check of 0.5

This was a model-run test on real processes, by a model that wrote none of the product. It listed the promises from the requirements and the
manual, recorded every request and answer while nodes, gateways and the archive's store failed, and checked the record against each
promise. It read the product's source only for the client's interface and hashes, and to explain findings.

No record shows a confirmed payment lost or money moved twice. The test found eight defects, of which one is open: a search misses an abandoned hold.
The last run, at 65589df5, passed but for that defect. The run before it, at 114e8e8c, broke one rule about time.

## The promises

| Area | Promise that the record was checked against |
| --- | --- |
| Saving | What any client was shown never reads 404 again, and is there at the end. The same request under an id gets the same resource, and another gets 409 |
| Refusals | A request that got 429 or 503 saved nothing and caused no gateway call. It has `Retry-After`. Nothing gets 500 |
| Money | Each leg, refund and payout moves money once at most, and as its status says. A compensated checkout keeps no hold, and no money without a break |
| Time | Every payment ends within 60 s of the last fault, unless it waits for its shop. With a minority gone, the others take writes within 3 s, which allows 1 s for a busy machine |
| Books | Each entry balances and never changes. Accounts sum to zero. Clearing equals the gateways' own records. No false break opens, and each late fact is booked once |
| Reads | Statuses and versions only move forward. A balance, statement, list or complete search has all that was acknowledged before it began |
| Payouts | None exceeds the payable balance, takes pending funds or starts under a hold. A run ends, and its summary is its payouts |
| The archive | While the store is down, no new order is confirmed or captured. A take-over loses nothing that was shown or delivered, needs no recovery, keeps keys, webhooks and cursors, and stops the old nodes. Old disks on all nodes serve nothing stale |
| Gateways | Each gets only its own token. Money moves only at the one that the payment shows. An order never moves back in its list, or after a challenge. An abandoned hold is voided. Each clearing account equals its own gateway |
| Carts | A leg is captured only after its call, on that call's terms, and under one capture id. The card pays only its part. A source is debited its share, and never gets back more. A platform leg credits no seller. A refund is borne as it states |
| Events | Each outcome is one event, in its checkout's order, and never changes. `parts` divide the feed, and `types` filter it exactly. A webhook gets each event, signed and without tokens |

## The record

The load is 8 orders a second, with holds, captures and cancels of single legs, funding, 3-D Secure, refunds, payouts, runs, schedules,
adjustments and many reads. Clients send duplicates, reuse ids and walk away after refusals. Five readers follow the feed, and one webhook receives it.
The gateways are a model of the protocol that shares no code with the product. They also make chargebacks, returns and late failures.

The tools extend those of an earlier release's check, and aren't in this repository. One command runs three clusters, and each meets all of its faults in a random order.

| Cluster | Layout | Faults |
| --- | --- | --- |
| Bucket | 3 nodes, 3 gateways, a synchronous archive in SeaweedFS, and old history evicted | A node is killed, stopped, frozen, cut off both ways and one way, wiped, and put on an old disk. All are killed. A split meets a kill. The store is killed, frozen, cut off, and cut off during a restart. The archive trails and waits again. Two take-overs: after the store is cut off and all nodes die, and after all start on old disks |
| Regions | 6 nodes in 3 zones with `leader-zone`, 5 replicas, round trips of 20 ms, 3 gateways, and an archive in a folder | The same faults of single nodes, mostly to a whole zone. A split meets a kill. The folder vanishes during a restart. A take-over while the old nodes still run |
| Plain | 3 nodes, 1 gateway in a brownout with 30% timeouts, and no archive | The same faults of single nodes, a cut between two, reset connections, a kill of all, and a split with a kill |

Meanwhile one gateway after another fails for 6 to 18 s. It refuses connections, freezes, drops requests, drops answers, runs requests late, or answers 503.

At 65589df5 the command took 9 minutes, on CPUs that other work kept busy. Calls include refused and unanswered ones, and entries are the ledger's.

| Cluster | Calls | Checkouts | Refunds | Payouts | Entries | Events | Faults | Gateway faults | Rules applied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Bucket | 87,407 | 1,751 | 2,662 | 1,461 | 11,008 | 9,461 | 16 | 8 | 175 |
| Regions | 48,745 | 1,070 | 1,664 | 860 | 6,899 | 5,744 | 11 | 4 | 167 |
| Plain | 30,011 | 845 | 1,106 | 676 | 4,786 | 4,118 | 11 | 4 | 162 |

Of these orders, 22 had operations at several gateways. The take-overs lost three orders that nobody had been told of, and one search missed an abandoned hold.

The run at 114e8e8c had 205,370 calls, and failed the rule that every node serves 6 s after a fault. Two of 251 writes got 504, about 8 s after the store
had come back from a cut. A node that had restarted during the cut still found the store slow, and was handing its leaders over. Why it did so wasn't traced,
and nothing was changed for it. The command was run again because the relays had changed since. Eight earlier records, of older commits, gave the findings below.

### Can the checker fail?

Each of 18 spoiled copies of the first cluster's record must break the rule that it is aimed at. All 18 did, in each of three runs.

| About | Spoiled by |
| --- | --- |
| Payments | A second capture; a lost checkout; a refusal that saved; a status that moves back; a payout under a hold |
| Books and reads | An entry that is one unit off; a stale balance; a complete search that lacks a checkout |
| The archive | An order that a take-over forgets; orders confirmed while the store is down; a delivered event that is gone |
| Gateways | A capture at the abandoned gateway; an abandoned hold with no void; another gateway's token |
| Carts and events | A debit of the wrong source; a second parcel taken for a repeat; a missed event; an event in two parts |

### What the checker allows

The manual or the README states each of these cases. The last three were added after a record had broken the stricter rule.

- A take-over may lose an order that nobody was told of, and leave its hold.
- Another order under such an id may be declined, which logs a gateway mismatch as an error.
- With several gateways, a run may pay a balance in parts. So only the plain cluster checks that a balance is paid whole.
- A search may miss an abandoned hold. The checker still counts those.

## Other trials

Each ran twice, first at 338e1162 or, for the rehearsal, 13d4254b, and then at b56713ee.

| Trial | What happened | Result |
| --- | --- | --- |
| Regions | At 20 orders a second and round trips of 30 ms, the leading zone was killed for 80 s, cut off, frozen, wiped, and replaced by a new zone. There were also a split and a take-over | In the first run, leaders gathered in the right zone in 2 to 11 s, and the slowest write took 0.93 s. Nothing was rebuilt early |
| A declared rate | 100 calls a second met three times that demand, through kills, freezes, a cut, a take-over, and a change to 20 | The worst 5 s had 106 calls a second, and 104 in the second run. Refunds and payouts kept within 0.2 a second of their own rates |
| The Java client | 12 threads made 16,117 and 19,241 orders, through two splits, a join, a drain, a freeze, a cut and restarts | No call failed, and money moved once. In the first run, 86 to 100% went to their owner at the end of each step |
| Evicted history | With the store frozen or gone, ten kinds of request on old checkouts, with a rebuilt node, a restart of all, chargebacks, a backup and a split | Each got the right answer, 429 or 503, and never 404. The first run had a trailing archive, and its new checkouts completed throughout. The second had a synchronous one |
| A whole rehearsal | A node with real data, a webhook, two gateways and an archive rehearsed under `strace` | The journal, events, audit log and balances stayed the same. The gateways got only the node's usual reads. The scratch cluster listens on four abstract Unix sockets |
| `tpay train` | Nodes started under load on a good, stale, cut, empty, damaged and moved cache, and with five other JVM options | A stale cache was never used. With ZGC, the JVM logs one line that isn't JSON |

An earlier test's audit also ran once each at b56713ee, with three gateways and faults. An upgrade from 0.4.0, followed by a take-over, agreed throughout.
The restore of a trailing archive agreed but for one full refund of 0, which was lost and got 409 `never_made` when it was sent again. That refund had left no trace at any gateway.

## Findings

| Finding | Found by | State |
| --- | --- | --- |
| [A break was booked at the first gateway](bugs/break-is-booked-at-another-gateway.md), whichever had the sale, so two clearing accounts were wrong | Every early record with several gateways | Fixed |
| A payout run stalled beside several healthy gateways. Of 600 sellers it paid 500 in 45 s at 338e1162, and 49 at c30c86f1 | A record that ended with 20 open runs | Fixed in b56713ee, where it took 3 s |
| A reversal that failed late and was made again opened a false `duplicate` break for a while | Two records. A small script didn't reproduce it | Fixed with the first, and not seen since |
| [A search misses the hold that a failover abandoned](bugs/search-misses-a-spare-hold.md), and says that it is complete | The records | **Open** |
| After a take-over, the events of an added gateway's late facts gained a `previous_id` | The records | Fixed |
| [The Java client kept returning to a frozen node](bugs/client-returns-to-a-frozen-node.md) with all its threads | The client's trial | Fixed |
| A damaged ahead-of-time cache crashed the JVM at each start | The trial of `train` | Fixed |
| A backup that couldn't fetch evicted history didn't name the store | The trial of evicted history | Fixed, but not tried again here |

The two worst needed no fault, only several gateways. The sum of the clearing accounts was right, so only a rule for each gateway showed the first.

## What wasn't covered

- High load, separate machines, TLS, key scopes, the console, CSV files, wrong clocks, slow, full or damaged disks, and power cuts.
- A real gateway or a cloud's bucket. The model gateways keep the standard profile's bounds, close no keys and write no failure rows. They live in the test's process, so a killed one is a closed port that keeps its state.
- The restore of a backup, drills and warm standbys, replacing an archive, and retiring a gateway.
- How soon an order fails over, and the 30 minutes after which a silent zone is rebuilt.
- A rehearsal beside over 15 checkouts a second, and a cache from another JDK.
- Rare interleavings. The runs have no seed, and each fault struck only a few times.
