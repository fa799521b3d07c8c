# A restore undid an order that a second card had paid (fixed)

Two model-run tests on real processes found it in 0.7.0, at the fake Stripe. The other's script was named
`stripe-restore-undoes-a-charged-order`. A challenge failed, a second card paid, and the cluster was restored from an earlier
backup. The order then read `compensated`, Stripe kept the money, and the seller had nothing.

`LostAttempts` took up an attempt only if the search showed the one before it. Stripe can list an order's charges, and a failed
challenge has none. For the same reason, an order that the backup lacked got `not_shown`, since only its first attempt was searched for.

- An attempt that the search shows now proves that all before it were declined. Where the profile promises no bounds, all later
  attempts are searched for, unless the latest one was captured.
- At any gateway, a capture whose hold the record lacks has that hold read by its id. The order stays in doubt until the search shows it.
- A resent order that may have had other cards is searched for by each attempt. After the resume its capture is enough, unless it is manual.
  A third model-run test had shown such an order charged twice, once Stripe had forgotten its keys.
- The connector showed a void only for an order with one charge, so a second card's canceled hold came back as authorized. It now
  shows one unless another of the order's intents has money.

[The decision](../what-a-search-may-omit.md) has the options. Without bounds, a restore makes up to eight more searches for an open
order with `retry_until`. Until the finish, each new such order costs one more search, or nine if it is manual.

`UnshownAttemptsTest` has each of these cases, and the suites `stripe-attempts` and `stripe-restored-attempts` are new.

One case is left. If the lost cluster had shown a later card's challenge, and the shopper passes it only after the restore has ended
the order, that hold stays on the card until it expires. No money is taken.
