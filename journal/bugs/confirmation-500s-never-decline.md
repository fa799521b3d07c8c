# A card whose confirmations all got a 500 was never declined (fixed)

A model-run test on real processes found it in 0.7.0. An order with no `return_url` was tried 47 times, and outlived its timeout.

Its confirmations had random keys. The connector keeps no state, and counts tries by the numbered keys that have stored an error. All
confirmations now have such keys. The cost is that a repeat first replays the keys before it.
`StripeConnectorTest.eightConfirmationsThatStoredAnErrorDeclineTheCard` shows it.
