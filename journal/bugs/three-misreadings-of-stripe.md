# Three misreadings of Stripe's reference (fixed)

A model found these by reading the connector against Stripe's reference. None was seen in a run, and the fake plays none of them.

| Before | Now |
| --- | --- |
| A token that was only a customer's id was sent as a payment method | It is declined with `payment_method_missing`, as the guide says |
| A refund that waited for funds read `succeeded` if it had a balance transaction | It stays pending |
| A run counted on the whole balance, though a transfer draws only on the money from cards | It counts on that part |

They cost nothing. `StripeConnectorTest` has a case for each.
