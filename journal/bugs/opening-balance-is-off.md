# The opening balance of a Stripe account in use was wrong (partly fixed)

A model-run test on real processes found it after [the first fix](earlier-stripe-balance-reads-overdrawn.md). Stripe had 2,883. With other
traffic during the founding the books said -7,117, and with rows that were listed 3 s late they said -67,117. Earlier money in a currency
that the cluster doesn't sell in was left out. `reconcile` then failed as overdrawn for good.

The balance and the list are two reads, and a balance doesn't say which transactions it has. Only the account's named currencies were read.

One read now gives all currencies. If the account had a past, `OpeningCheck` then reads the balance each second until it has stood still
for six, which is the first sweep's lag. It lists all since the log's start, and books any difference as one more bank transfer. It does so
once, so it can't hide a later error. That costs about nine reads in a quiet account. In a busy one it costs a read a second until the
first pause, and then a page for each 100 transactions.

| Option | Outcome |
| --- | --- |
| The founding waits until the balance stands still | An account in use could never get a cluster |
| Divide the list at the second of the balance | A second has many transactions, and any of them may be on either side |
| Correct it while the account is busy, leaving the reading's own seconds open | The error is then those seconds' transactions, which is about what the founding left |
| Correct it at the first pause | Chosen, and the only one built |

At first the correction also took in any reserve that Stripe held before the pause, since reserves have no rows. A transaction now says
what it reserved, which costs nothing.

## What is left

- The books keep the founding's error until that pause, and an account that is always busy has none. `FoundingTest.andBeforeIt` is expected to fail.
- By the code, the correction takes in a transaction that is still unlisted after those six seconds, which then counts twice in the clearing
  account. Money that was in a reserve at the founding is in no balance that we read, and so is left out.
- An account with no money and no listed transaction of the last five minutes isn't checked.

`FoundingTest.anAccountInUseIsRightAfterItsFirstPause`, `aReserveThatIsHeldBeforeTheCheckIsNoCorrection` and `earlierMoneyCountsInEveryCurrency` show the fix.
