# Shipped legs were declined because Stripe couldn't charge their sum (fixed)

A model found it by reading the connector. An order has one capture at Stripe, for the sum of the legs that shipped. If the card's part of
that was under Stripe's least charge, or had a fraction that it can't charge, all those legs were declined. That came days after their
captures had got 202. The loss isn't small: a leg of $90 that a gift card pays but for 30 cents was declined whole.

**Fix.** The connector knows what Stripe takes, and the shard's leader refuses a leg's capture with 409 `not_chargeable` unless the sum so far
would be taken. The sum only grows, so a capture that was accepted is never declined for its amount. The refusal changes nothing, and the
leg can be captured once a larger one has been. It starts at level `V0_8`.

[Legs that are enough only together](small-legs-can-never-be-captured.md) are the one exception.

| Option | Outcome. Only the last was built |
| --- | --- |
| Capture the least charge, and refund the difference | The shopper is charged for more than shipped, the refund can itself store an error, and fractions can't be refunded |
| Refuse only when no waiting leg could lift the sum | It refuses nothing that would have worked. But the other legs may be canceled or expire afterwards, which was the usual way to the bug |
| Refuse that cancel | The goods have left by then, and nobody can refuse an expiry |
| Refuse the capture unless the sum so far is chargeable | Chosen |

**Cost.** A program that captures a tiny leg before a larger one used to succeed, and must now repeat it afterwards. At Stripe, the leader reads the checkout once more for each leg's capture. The least charges are a table in
the connector, from Stripe's page on currencies. If Stripe raises one, such a sum is declined as before.

The load generator's shop now cancels a leg that is refused. It accepts the refusal only for a leg whose card pays under 50.

**Test.** `ShippedLegsTest.aLegIsRefusedUntilTheShippedSumIsEnoughToCharge`, and `StripeConnectorTest.aCaptureMustBeLargeEnoughAndWhole`.
