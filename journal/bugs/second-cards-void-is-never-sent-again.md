# A lost void of a second card left its order compensating for good (fixed)

`marketplace.json` through Stripe's dialect left about one order in 6,000 `compensating`, with the cause `gateway_mismatch`.
Each had a declined first card and a second one at its challenge, was then canceled, and lost its void's request or answer.

Stripe keeps no object for a void, so the connector showed one when the order's charges named a single intent, and that was
canceled. A challenge has no charge. The single intent was the first card's, which the connector cancels after a decline. The
node saw a void of another hold under its reference, and never sent its own again.

The connector now shows a void only for an intent that had a hold. A void that finds another hold's under its reference is
also sent again, at any gateway, since a second void does nothing. `QuietStripeTest` has the story, and
`StripeConnectorTest` and `CallSafetyTest` each fail without their half of the fix.
