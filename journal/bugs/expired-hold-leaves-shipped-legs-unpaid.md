# An outage that outlasts a hold leaves its shipped legs unpaid (open)

A model found it by reading the rules for one capture. Shipped legs wait for the order's other legs until six hours before the hold
expires. If the gateway or the cluster is down for all of those hours, the hold is gone, and the legs are declined.

**Why no timing fixes it.** Whatever time the capture is put at, an outage can start just before that and last until the expiry. Nothing
shows it beforehand. Only a capture at the first shipment escapes, and it would have to be for the whole order.

| Option | Outcome |
| --- | --- |
| Authorize the card anew for the shipped sum | Tried against the fake, and refused. Stripe takes a card that wasn't saved only once, which a recording of its sandbox shows too. A saved card may be charged without its shopper only if they agreed to that, and only the shop knows it |
| A longer margin once a leg has shipped | It moves the limit. It also moves `hold_expires_at` forward after the shop has read it, so a leg that ships on the last day is lost instead, with no outage at all. Not built |
| Capture it all at the first shipment, and refund what is dropped | It charges for goods that haven't shipped, which is what manual capture is there to prevent. Not built |
| Stripe's several captures of one hold | They need special pricing, and some cards lack them. Not built |

**What changed.** At Stripe, such a leg's `decline_code` is now `authorization_expired`. It was the same as for a hold that somebody
canceled. So the shop can tell that the card is good, and ask its shopper to pay under a new checkout. That costs nothing.

**Test.** `ShippedLegsTest.aShippedLegIsPaidAfterAnOutageThatOutlastsItsHold` is expected to fail. `theShopIsToldWhyAndStripeRefusesTheCardANewHold` has the attempt.
