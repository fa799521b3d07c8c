# The first card's callback raised a false mismatch (fixed)

A model-run test on real processes found it in 0.7.0. A decline's callback came while the second card was at its challenge, and was
logged as `gateway_mismatch`, which raises an alert.

`WaitingShoppers.calledBack` compared it with the latest attempt, though its reference names another. It now passes over such a callback,
at no cost. `SecondCardTest.theFirstCardsCallbackIsNoMismatch` shows it.
