# One capture for an order

## The problem

Release 0.6.0 made one capture for each leg. Stripe and Adyen free the rest of an authorization at its first capture, so
an order with two sellers was charged for one leg, refunded and compensated. An adapter that faked the legs charged the
whole order at the first shipment, and booked every dispute on the first seller.

## The plan of steps

A **charge** is a capture and its reversal. Each leg has its own, or all legs share one. Rules about calls loop over
charges and rules about entries over legs, so there is still one saga. The plan is one flag of the stored checkout, and
the shared steps lie in the first leg's slots, so the usual checkout's bytes are unchanged.

| Option | Why not. These were reasoned, and not built |
| --- | --- |
| A second saga | Compensation, restores, late facts and the views would each exist twice |
| A step for each leg, all opened and settled together | Their attempts drift apart once one leg's reversal is waived |
| One capture if any of the order's gateways needs it | The other gateways demand `metadata.seller`, so the plan must follow the gateway |

The plan changes only with the gateway, at a failover or another card, when there is no hold and so no capture.

An order now waits for its gateway's profile, and gets 429 after 2.5 s. That can only happen in a cluster that has never
reached that gateway. The first version of this rule refused every order in the simulation, whose clusters mostly read no
profile, and the suite `faults` passed with no checkout at all. A scripted suite showed it.

## Disputes

A dispute is divided by what each leg has left unrefunded, and the shares are saved with each leg's balance. Each leg then
follows the old rules, so allocations and breaks needed no new ones. Any rest goes first to legs with a refund in flight,
which it can still stop.

Fixed weights, with each leg capped at what it has left, would not depend on the order of events. They were passed over
because a leg that is mostly refunded would bear more than its part of what the shopper still paid.

The order of events therefore matters after a restore, which may book a lost refund at any point among the disputes. A
refund's terms at the gateway say how many disputes its capture had. The capture keeps its disputes and wins in order, and
plays them again with the refund in its place. A refund that is booked too early is left out until its disputes have come.
The first version divided only whole disputes again, and so missed wins and early refunds. `OneCaptureTest` compares 2,000
random stories with a shuffled restore of each.

### Shares that a restore can't know

A refund that was open when a dispute was booked counts against its leg, even if it is declined afterwards. Take a sale of
3,000 for `a` and 1,000 for `b`, a dispute of 2,000, and a refund of 1,000 for `b` that is never sent. Asked before the
dispute, the refund leaves `a` all 2,000. Without it, `a` bears 1,500. The backup and the gateway's record are the same in
both stories. Sending the refund again doesn't tell either, since a request doesn't say which disputes came before it. So
no rule can rebuild the shares. The same holds for shares that finance moved, and for a refund's late failure, whose
callback may have come before the dispute's or after it.

| Option | Outcome. Only the last was built |
| --- | --- |
| Divide again whenever an older refund is declined or fails | Live balances would move with no event. Shares that finance has moved or allocated must stay, so those would still be guessed |
| Fixed weights | Wherever a leg's cap binds, the open refund counts again |
| Save the shares at the gateway | The protocol has no such call, and the cluster could be lost before it was made |
| Book the best guess, and open a break | Finance has the lost cluster's `legs` in its events, and can set them |

The break is `shares_in_doubt`. It has the chargeback on both sides, so it posts nothing. A chargeback of the whole capture
opens none, since it has one division. A shard opens them from its restore until it commits that the restore is finished,
because a checkout that is sent again late brings its disputes only then. So a dispute that is really new in that time
opens one needlessly. The suite `restored-one-capture` plays such a story, and demands the old books once finance has
answered the breaks.

### Shares stay where they are

Nothing divides a dispute again in a live cluster. So one leg can have an `over_refunded` break while another, whose refund later failed or whose
dispute was won, has money left.

## What a restore can't know

A leg's decision makes no call until the last one. The capture then carries all of them, in base 36, so that fifty legs
fit the protocol's ten values of 500 characters. Decisions that were lost before that are lost like a leg's cancel, and
the hold is in doubt until its client confirms it.

A checkout that is sent again gets the plan that its captures show, and otherwise that of the profile.

## When a hold expires

An authorization may state `capture_before`, which travels in its outcome and replaces the assumed seven days. The
deadline is 15 minutes earlier, or six hours where shipped legs wait for the one capture, and at most a quarter of the
hold's life. Six hours is a guess at the longest outage worth surviving. A longer one at that moment lets the hold expire,
and the shipped legs are declined.

## Capacity

`tpay bench workloads/sale.json --ramp --base 40000 --server-cpus 0-2`, with and without `--one-capture`, in turn on one
32-vCPU EPYC at 8edc8ebc. All six audits were clean.

| Three runs each | A capture for each leg | One capture |
|---|---|---|
| Checkouts a second | 15,000; 22,333; 23,667 | 18,333; 25,000; 33,000 |
| With p99 within 100 ms | none; none; 11,000 | none; 14,333; 19,667 |
| Seconds that the CPUs waited for their host | 293; 141; 67 | 204; 13; 2 |
| CPU for each completed checkout, overload included (µs) | 341; 258; 237 | 218; 214; 189 |
| Disk for each (bytes) | 909; 775; 736 | 663; 658; 621 |

The medians differ by 12%, but the ranges overlap and the host disturbed the per-leg runs more. A gain in capacity isn't
established.
