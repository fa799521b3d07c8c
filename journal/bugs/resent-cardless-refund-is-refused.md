# resent-cardless-refund-is-refused

**Found by** the suite `carts-restore`.

**How it showed.** A refund and a chargeback take all of a funded leg's card part, so a full refund goes to its source alone. The first refund then fails late.
After a restore from a backup that has none of this, the full refund is sent again. It got 409 `never_made`, although it had succeeded.

**Cause.** The gateway has no record of a refund with no card part, nor of a full refund as a whole. So a restore judged them by the leg's present state,
and that has facts which came after them. The same cause had more forms:

| Since the first request | The repeat got |
| --- | --- |
| An earlier refund failed, or the dispute was won | `never_made`, or `id_reused` if another part is at the gateway |
| An earlier refund failed, on a leg whose part is at the gateway, or that had nothing left. This needs no funding | `id_reused`. It failed 12 of 16 seeds once `carts-restore` no longer avoided it |
| Nothing, but `recover` has booked the refund from its row, and the repeat has a `refund_reason` | `id_reused`. The key's name in the terms made an unknown note pass for an empty one |
| The capture failed | `never_made`, for a full refund |
| Nothing, but the chargeback isn't booked yet | `never_made` or `id_reused` |

**Fix.** On a restored shard each leg keeps a `LegPast`: its refunds with a card part since the restore, by the time in their terms, which of them came back, and what was won.
A repeat is booked with the shares of the latest state in which it gives the card nothing. The first analysis held that nothing says whether the request came before the failure or after it.
The missing trace does: made after it, the refund would have had a card part. While the checkout has a chargeback's row that isn't booked, a repeat that would be refused gets 503.
After the resume, a request with no trace is new, and only the present counts.

One sum of all that came back would have been simpler, and is wrong once a later refund is booked first, since shares catch up and aren't in proportion one by one.

**What can't be known.** A request that the lost cluster never saw looks the same as one that it took, and is booked too, as any work with no card part is.
If a full refund can have had no card part at two times, the later one counts. Neither gives anyone more than they paid.

**Tests.** `ResentFullRefundTest`, and `carts-restore` with the planted bug `past-forgotten`. The failed capture has no test of its own.
