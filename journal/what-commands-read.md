# What a command may read of old history

## The problem

For [the disk to be a cache](segments-as-a-cache.md), whole segments must leave it, keys and all, on ledger shards too. About a hundred places read a history synchronously, and most are inside `apply`.
A miss there can only reload the replica, and with the store down the shard would stop. New checkouts, their postings and releases must never wait for the store.

## One mechanism

Only the bold row was built. The others were ruled out by reading the code.

| Option | Verdict |
| --- | --- |
| A pin, before which everything must be enclosed, raised by appending live records again. This was the design | Trails, markers, destinations, breaks and settings are read at any age, so each would be copied again at every pass. Deadlines and trails also point to positions, which a copy changes. One leg that is due in six months would hold the whole ledger |
| Abort a command at a miss, on every replica, and propose it again with the record | A command changes the memory as it goes, and nothing can undo that |
| Rehearse each command on a copy of the state, and enclose what that reads | A ledger's image can be 25 MB |
| **A rule names the few bulky kinds of record that may leave. Everything else stays in the segment's outline** | A new feature needn't know of eviction. Only the readers of those kinds had to change, and a check finds any that was missed |

The rules are `OldRecords` and `OldEntries`. Each is a snapshot of the image, and a later one allows more, so outlines are thinned as holds end and funds are released. A pin remains for the two scans that commands still make.

**A wrong guess: that a rule may read the history.** The first one looked up marks and deadline pages. A restore asks for the rule before it has any history, and failed at once.

## The ledger encloses nothing

The design had the leader enclose each old sale at its release, which puts every sale through the log twice and makes releases wait for the store. Each read was removed instead.

| What `apply` read | Now | Cost |
| --- | --- | --- |
| A pending sale, at its release | It stays until that release has its event | Pending sales take disk, and a new replica copies them before it votes |
| The sales whose fingerprints match a refund's, to find its own | Only those at hand. An absent one is released, or another's, and a released one now counts as not found on every replica | A refund within 15 s of an order that is released already gives that quarter second's other sales keys |
| An old release, to answer a repeated call | The leader answers, and commits nothing | None |
| Up to 64 of a seller's entries, to prefer the gateway of its last sale | The seller's row notes that gateway, in spare bits | After an upgrade with several gateways, a seller has no preference until its next sale |
| Up to 128 entries from one period ago, for a reserve | Each look at the reserve notes its credits in a trail | After `hold_s` is shortened, a release can be as late as the old one allowed |
| The whole journal, when a second gateway is added | The leader sums each stretch, and the command brings the sums | None |
| A checkout's refunds and chargebacks, when a leg is captured late | Those entries stay | They and their trails are most of what an old outline has |

The first rule kept every entry of a checkout but its sale, which was 2.4% of the ledger's history in `sale-real.json`. It now keeps only those that change what the seller has earned.

## Checkout shards

A command encloses the whole record of a finished checkout, since its key may be gone too. A replica then looks only for a later record with that key. From V0_7 that is done with or without a store, so every suite
checks it. It costs a refund or a repeat one record in the log. An open checkout is never enclosed, so a sale's commands are as they were.

Three kinds of finished checkout stay for a while:

| Which | Until | Why | What lost |
| --- | --- | --- | --- |
| One that was a hold, a challenge or awaited a payment method | Its old deadline has passed, which is a week for a hold | The command that takes that deadline must see that the parked record is hidden | A key that marks the deadline as spent costs 20 bytes of index for ever, which is more after 15 weeks. Enclosing would fetch every old segment again after a week |
| One with a leg that only a call releases | That release's event | The call reads the order. Those events have keys again, to tell | Finding the sale without its order's time |
| In a child that is filling: either of those, or one with a refund | It has taken over | It learns of open refunds only with the handover | No rule for such a child, as before. A split then needs room for half its parent |

**A wrong guess: that releases don't touch the checkout shard.** The story of a dead store showed that a release by call asks it for the order first. An early call for a leg that has a time still needs the store. That leg's time releases it without.

**The filling child's rule was dead code at first,** and every suite passed. A shard that has old bookings to mend has no rule, and every child counts as one until it has taken over. A planted bug that wasn't found showed it.
The story now demands that the child evicts, and its mending waits for the store.

## What stays for good

Refunds, payouts, declines, breaks, audit records, trails, pages of sales and keyed releases never leave, so their ids are known without the store. A sale that reaches the ledger after its funds' time gets such a keyed release.
In one badly overloaded run most did, and those were 15% of the ledger's history.

## Readers

A request that meets an absent record is run again once that has been fetched, and gets 503 after half a second. That makes no progress if a request needs more than the cache holds, so each long reader has a bound.

| Reader | At a miss |
| --- | --- |
| Events, the journal's export, old summaries and a split's copy | `PageScan` ends the page, unless it has read less than 512 KiB |
| A statement | It waits for the entries up to the next marker, and ends its page at a later miss. Each entry leads to the next, so a quiet seller's page can take 64 fetches in a row, and several tries |
| A list of pending funds, and a search | An absent record counts as 16 or 20 against the page's limit. A search asks for all its pages at once |
| `verify` | It waits, answers 503 after ten seconds, and starts again after ten minutes. It used to report failed books |

Catching every miss around a leader's whole tick was rejected. A duty that is cut short may have taken work from a queue, and a recovery that skips a checkout is worse than a leader that steps down.

## Checks

`DeclaredReads` watches every replica in every suite, with no archive needed. It fails a seed when a command reads what the rule of five seconds before lets go, and it hides such records from half the replicas' optional reads.
Its first run found a read that nobody had listed. The command of a split restarts the leader's duties, and reconciliation then read each of its waiting records.
`OldEntriesTest` gives 20,000 random commands to a ledger without a store and to a whole one, and compares every answer. The suite `old-books` moves money while the store is down.

A patched build also ran 51 other suites with nothing kept local, one seed each. Ten failed, and none for a read: eight start at a level that has no archive, one expects a doubt that an archive removes, and in one the comparison of the replicas ran out of time to fetch.

Before outlines lost their keys, the ledger's rule showed that a deferral's amount was read wrongly from an evicted record, whose value gave a new reader at each call. No earlier version evicted a ledger's records.
