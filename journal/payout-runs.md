# Payout runs, holds and tax across shards

Each concerns every ledger shard, must survive a crash half way without doing anything twice, and has no two-phase commit
to lean on. A run must pay 600,000 sellers in under a minute and yield to checkouts. The alternatives below were reasoned
through, not built; the figures here are from a shared, busy machine, and [those of 0.2.2](figures-0.2.2.md#payout-runs) came later.

## One home shard, with an outbox

If the node that takes the request wrote to each shard, its crash would leave a run on half of them until some client
tried again, and two requests with one id but different terms could each win somewhere. So the first ledger shard
decides: it saves the run and, in the same commit, a notice that its leader delivers to every shard. Schedules and
cancels come almost free from that. The home shard sees a few commands for a run, and none for a seller.

Each shard then sweeps its own accounts in the order that they were opened, a list that only grows. The sweep's place,
the payouts of a step and their reservations are one commit, so a step that is repeated or lost needs no repair. A client
that listed balances and sent 600,000 requests would pay stale amounts, and would need its own durable state.

## Pace

My first guess for the window was 2,000 pending payouts a shard, which assumed a gateway of 100 to 200 ms. The sale's
gateway takes 450 ms at the median, and the measured run kept 11,000 to 13,000 pending at 25,000 a second. The limits are
now for the cluster (25,000 a second, 24,000 pending), so they don't change with the number of shards. All 599,994
payouts had started after about 25 s. The other 11 s were the wait for the last few dozen slow calls. Since 0.6 the 24,000 leave out
[payouts that are with the bank](bugs/slow-bank-stops-a-run.md).

Stopping when the shard is "full" is not enough to yield. That is the point at which checkouts are refused, so the run
would hold the system exactly there. It slows as soon as any call waits for the gateway's rate limit, or a commit takes a
third of the time that refuses checkouts. With 5,000 spare calls a second at the gateway, the run took about 5,500, and no
checkout was refused for that limit. It slows to a step a second instead of stopping, since with distant replicas commits
may always look slow.

It doesn't see the checkout shards' own backlog, only that of the lane that it shares with some. Submits were refused for
slow commits in a few seconds during runs, and also in seconds without one; on that machine I couldn't tell the two apart.
On a quiet one, a run beside 15,000 checkouts a second had none refused.

## Holds have ids

A flag that is set and cleared isn't safe here: the router resends, and a copy of "clear" that arrives seconds late would
lift a newer hold. Each hold has an id and is released for good, so copies can come in any order. That also ruled out the
cluster-wide settings for a hold on all, which reach nodes by gossip and so can't promise that a 200 means "in force".

A payout request under a hold is saved as failed, not refused with 409. A refusal promises that nothing is saved, and a
late copy of the request could be accepted after the release.

## Tax is remitted on one shard

Tax is held in a slice on each ledger shard. Taking a share from each would make a remittance many entries, which can
fail half way, and the check would still be wrong: one slice can be negative after refunds, so the positive ones add up
to more than is held. Instead the whole remittance is one entry on the home shard, whose slice goes negative. Only the
sum of the slices ever meant anything.

The request carries the tax collected so far, and the home shard checks it against all that it has ever remitted, so
racing remittances can't take the same tax. A sum over shards isn't of one instant, and could count a late sale while
missing an earlier refund. Credits and debits only grow, so the node reads all shards twice and takes the credits of the
first read and the debits of the second: never more than was held between them. A refund that lands after that is like
one that lands after the remittance, which no design can prevent.

The entry credits `platform:tax_remitted`, since no gateway operation stands behind it and `gateway:clearing` must equal
the gateway's record.

## Checks

The simulation's `finance` suite runs all of this through every kind of fault. `scripts/plant-bugs.sh` plants four bugs
for it: a hold that is ignored, tax remitted twice, an adjustment posted twice, and a sweep that forgets its pending
payouts on restart. It found each by seed 6.
