# The fault model

**Problem.** The README of 0.6.0 listed 19 ways to lose data or answer wrongly. Some were bugs with a fix that had been built and
undone. Others were limits of any system. A reader couldn't tell which, and each release spent effort on new guesses at the second kind.

**The test.** A case is an assumption only if two histories show every node the same things, and call for different acts. Waiting
must not tell them apart either. If a fact that someone could state or store would separate them, it is a bug, and that fact is
its fix. [The guarantees](../docs/concepts/guarantees.md#the-fault-model) state what is left. Each row here is the reason for one of those.

| Assumption | One history | The other, which looks the same | Entries |
| --- | --- | --- | --- |
| Disks aren't put back beneath the file system | The nodes lose power at noon | They confirm a hold later, and all return to noon's block snapshots. Each seal goes back with its disk | [All old disks](bugs/all-old-disks-deny-sales.md), [one survivor](bugs/start-without-on-one-old-disk.md) |
| A machine runs in one place | A node restarts | Its exact clone starts, while it runs on behind a partition | [Replaced machines](bugs/replaced-machines-vouch-for-each-other.md) |
| The store keeps what it acknowledged | The cluster dies at noon | It dies later, and the store returns to noon | [The archive's tail](bugs/archive-tail-loss-is-unseen.md) |
| The gateway keeps a key for as long as it states, or else its search is current | A request is lost, so its key must be sent again | It is pending and unlisted, and its key is forgotten, so the same request pays again | [Two broken bounds](bugs/two-broken-bounds-pay-twice.md) |
| The gateway counts chargebacks against refunds | No dispute comes | One opens just after the refund has left | [A refund on its way](bugs/unsent-refund-follows-chargeback.md) |
| Most clocks, or the gateway, know the time | A day has passed | Every clock is a day ahead, the gateway's too | [Wrong clocks](bugs/wrong-clocks-are-believed.md) |
| A backup or a trailing archive lacks what came after it | Work that made no call was done after the copy | It wasn't | [Traceless work](bugs/restore-silently-drops-traceless-work.md), [changed answers](bugs/restore-changes-answers.md), [a slow store](bugs/trailing-archive-loses-more.md) |
| A repeat has the first request's body | A lost hold from before 0.5 was for this card | It was for another, with the same id and total | [A lent hold](bugs/lost-order-lends-its-hold.md) |
| The card filter is a precaution | Some digits are a card's number | The same digits are a barcode or an id | [Stored](bugs/card-number-is-stored.md), [refused](bugs/ids-taken-for-cards.md) |

Where such an entry has a test that is expected to fail, the test stays. It plays the second history, and so marks the edge of the model.

**What didn't pass the test,** though the journal of 0.6.0 called it impossible or not worth its price:

| Case | The missing fact |
| --- | --- |
| A new key after an empty search | That the old key is closed |
| Another account behind the same address | The account's id |
| A late failure without a callback, a timely 3-D Secure pass, clocks beside a gateway that gives no time | A feed row, `passed_at` and `Date` |
| A folder that is a file copy | Its seal |
| A delayed administrative call | The version of the settings that its caller saw |
| A rejected order that is repeated after a restore | The era of its first attempt |
| Old nodes that pay after a take-over | That the gateway refuses their keys |
| One store for evicted history | A second store |

Our wrong guess in each was the same: that a required fact would cost users more than a guess at it. The guesses grew rules
to correct them, and still paid twice.

**Neither bugs nor assumptions.** Old releases never stored [who made a change](bugs/old-data-gives-short-answers.md), or
[the order of a release and a refund](bugs/refund-comes-before-earlier-release.md), so the changelog names those gaps. A 429 for
[the repeat of a saved request](bugs/repeat-gets-429.md) is true of that attempt. A shard that
[can't apply a command](bugs/bad-command-stops-every-replica.md) is right to halt, and stays among the known defects as a stop.
