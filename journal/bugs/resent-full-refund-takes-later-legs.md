# resent-full-refund-takes-later-legs

**Found by** a model-run test of the operator's tools.

**How it showed.** After the backup one leg was captured, a full refund gave it back, and a second leg was captured. Sent again, the full refund got 503 until `recover --finish`, and then refunded the second leg too.
One that the lost cluster had refused, since nothing was sold yet, was made in the same way.

**Cause.** No try before the finish could end the request, so a client that repeats each 503 always made one after it. That was judged as new, and only adopted the parts that were booked.

**Fix.** A full refund is now searched for like any request that is sent again, by its parts. Those that the gateway shows are booked, and if it shows none before the resume, the answer is `never_made`.
Once any part exists, no other is ever started. If the parts leave money, the answer is 409 `id_reused`. `succeeded` would be kinder to a later leg, but false where a part never reached the gateway, and nothing tells the two apart.

**Cost.** A search for each leg until the finish. In such a case the full refund's own record stays lost, though its parts are back. The rule waits for the level of 0.4.

**Since 0.5** [each part names the others](resent-full-refund-lacks-a-part.md), which tells the two apart. The full refund then comes back with just its own legs.

**Test.** `ResentFullRefundTest`.
