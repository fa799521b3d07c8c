# Booking a chargeback while other work is in flight

## The problem

Release 0.2 booked a chargeback only when its leg was at rest, since who bears it depends on how open refunds end. That
wait lost money in two ways, both seen on a real cluster. A pending refund of 100 kept a chargeback of 10,000 off the
books, and the seller was paid out. And a checkout that was being undone went on refunding a capture that had been charged
back, so a shopper who paid 10,000 got 20,000.

Won disputes, and captures and refunds that fail after succeeding, multiply the orders in which things can happen to one leg.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| Charge the seller everything at once, and credit back later | A seller of a checkout that is undone was never credited. Their balance would go negative and stop their payouts |
| Book the certain part, and leave the rest off the books until the refund ends | The clearing account would differ from the gateway for as long as a refund is pending, which has no bound |
| Put the uncertain part in a break at once | Compensation opens its refund as soon as the capture is known, so nearly every such chargeback would raise a break that closes by itself |
| A rule for each pair of events | Seven kinds of event can touch a leg, in any order |
| **Work the shares out from the leg's state, and post the differences** | One function, `Clawbacks.Review`. A declined refund or a won dispute is only a change of its input |

The uncertain part waits in `platform:refunds_due`, which already holds the refund that it overlaps with.

## Details that matter

- **The checkout's path pays one comparison a leg.** The leg's record is in the history, and is looked up only if the
  reversal step says that something is withheld. The step's bytes are unchanged until then.
- **An open call keeps its amount.** Its key may have been used, so only the next attempt is lowered. But a declined refund's next attempt
  is open at once and then pauses for seconds, so a chargeback nearly always meets one that is unsent. Only the leader that opened it knows that, and
  withdraws it. One that has left can still succeed, and is then a break.
- **A chargeback may overtake its capture's answer.** Waiting for the answer looked safe, but applying that answer opens the full
  refund in the same step. So it is held under the parent that it names, and becomes a break if the answer names another.
- **Entries that move a share carry the id of the fact that moved it.** Otherwise a won dispute that closes a break would leave
  both operations' entries differing from their rows, and a settlement file would fail.
- **A failure has no row.** The feed keeps the row of the success, so the failure is added to both sides' totals when it is booked,
  and the file check leaves it out.
- **An unknown row posts nothing.** A `fee` is positive and leaves the gateway, and a `bank_transfer` that leaves is negative, so a sign proves no direction.
- **Old chargebacks are converted at the upgrade,** in one log entry, at a few look-ups each. A feed that release 0.2 stopped at a won dispute then goes on.
  That release kept only the sum of a leg's refunds and chargebacks, so their fee and tax can be told apart only to within a unit. I took that for harmless. Seed 26 of
  `upgrade-books` then failed a refund late, the total went to -1, and the node stopped. The subtraction is now bounded.
  Seed 10 found that it kept no amount for a returned payout either, so a second part became a break. Those are converted too.

## Each gateway's position

Shards match rows without noting which gateway they came from, and an upgraded cluster has no such totals for its past. So the
shard that reads a feed sums it as it parses it. It saves the sum only at the end of a page of 10,000 rows, where every reader's
chunks agree, and at most every 10 s. An upgraded cluster starts at row 0 with no special case, and a quiet feed commits nothing.
