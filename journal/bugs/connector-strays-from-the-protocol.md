# The connector strayed from the adapter's protocol (fixed)

A model ran the checks of `check-gateway` against a node's connector for the first time. A challenge was answered with 200 where the protocol
has 202, and a read of a void's id got 404. By the code, an operation's metadata also had labels that the connector adds for itself. Only
`stuck settle --succeeded` for a void could have noticed. All three are mended, at no cost.

`ConnectorChecksTest` now runs those checks in every build, with a cluster's references in place of theirs. It leaves out four kinds.

| Left out | Why |
| --- | --- |
| The feed | It is the cluster's own log, which the suite `stripe` checks |
| A second capture of one hold, and a capture's or void's key | Stripe keeps one capture in the intent's state, so the connector shows that one again. A node takes another amount for a mismatch |
| A negative amount | The connector declines it, and no node sends one |
| Time bounds and closed keys | It promises neither |

`EveryAnswerTest` gives each of Stripe's eight writes each of twelve statuses, stored and not. Every payment ends in its minute, but for the
refunds and payouts whose key stored an error, which are listed for an operator. It found nothing new.
