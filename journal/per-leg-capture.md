# Per-leg capture

A marketplace's sellers ship on different days, and a checkout could only be captured whole. The options below were
compared by argument, and the rules were then tested in the `legs`, `expiring-legs` and `restored-legs` suites.

## Where a leg's state lives

| Option | Verdict |
| --- | --- |
| A saga for each leg, as a refund is | The void needs to know that all have ended, so the checkout would still track each. Twice the records to keep in step |
| A third value of `capture`, chosen when the order is made | A restore would know the mode from the order. But a shop often learns only later that an order will be split |
| **A table in the checkout, made by the first call on a leg** | Chosen. A checkout that doesn't use it stores and allocates nothing more, and one that does is parked between shipments like any hold |

## What a leg never does

A whole checkout that times out refunds its captures. For a leg that would give back the money for goods that have left,
so a leg's capture has no timeout and no reversal. That is also what lets its sale be posted at once.

The gateway's void frees all that isn't captured and bars later captures, and it has no partial void. So a canceled leg frees
nothing by itself, and the void waits for open captures, even at expiry.

## Reconciliation

A feed's row waits in the leader's memory until its saga's final record is written. For a leg that could be a week, and such
rows are saved whole every few seconds. So each ended leg gets a record of its own, which is also its event. It holds the whole
checkout, so that the event shows what a read would have shown. An order of n legs so writes about n² legs' worth of bytes, as its parking does.

## Restore

A restored cluster took any capture of a hold as proof that the client had asked for all. With legs, that would charge the
shopper for those that were dropped. So a leg's capture carries its terms in the gateway's metadata, and is booked from them. Fee and
tax are among them, since the gateway doesn't otherwise know them.

It also took any void as proof that the checkout was undone, and would have refunded shipped legs. That void now has the reason
`legs_ended`. Skipping the search for voids would have been simpler, and wrong: a leg's capture that is sent to a checkout which the lost
cluster captured whole and refunded would credit the seller with refunded money.

The first version let a whole capture through, on the ground that no client mixes the two. But the restored books show such a hold as
untouched, so a job that captures old holds would. The second version waited for one search for each leg, and not the 65 s that proof takes, so as not to stop
shipments. That missed a leg's capture which was still held up, and then charged for the dropped legs. It now waits for the proof, as a cancel does:
a minute's delay after a restore costs less than a wrong charge. Captures of single legs, and holds that are new, don't wait.

## Shortcuts that don't apply

Captures' successes are gathered into one commit, and a completion is shown before its last commit. Both assume that the
legs finish together, so both are off for these checkouts. A leg takes four commits: the call, the outcome, the sale and its acknowledgement.

## The mixed workload

`workloads/marketplace.json` has the faults of `faults.json`, and these orders on top. They are a second kind of client with an audit of their own,
since the audit's tables know one amount and one end for each checkout. They share the checkouts' sellers, so that payouts meet pending funds.

All runs were at a base of 300, on 32 cores with a load average of 85 to 150.

| Run | Serving again after the last kill | Last checkout final | Verdict |
| --- | --- | --- | --- |
| Before 3-D Secure existed | 20 s after the heal | 62.6 s | **Fail**: five ordinary checkouts were compensated late. Every other promise held |
| All flows | 11 s | 55.1 s | Pass |
| All flows, on a later build | 20 s | 62.3 s | **Fail**: 17 were late. Every other promise held |
| After proofs were carried across a hand-over | Over 20 s | Over 65 s, and not followed further | **Fail**: 81 were late. One refund that succeeded after its client had given up also counts under `meaning` |

Nothing was fixed between these runs, so the pass doesn't answer the failures. The first three runs needed 42 to 44 s once they served. For the first 35 s of those about 300 outcomes
stayed unknown. That fits refunds and reversals that meet a stored 500: a new leader outwaits each afresh before it takes a new key. So after a
crash of every node the minute holds only if they serve within about 16 s. A leader could commit that it has stopped sending, so that a restarted
node counts the wait from its own start. That [was built later](proofs-after-a-crash.md), and doesn't help a call whose 500 was never seen before the crash.
