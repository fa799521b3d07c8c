# An order that was made again after a long restore was charged twice

**Found by** a model-run test of the fix for [forgotten refund keys](restore-sends-forgotten-refund-key.md), on real processes. Release 0.7.0 has it too.

**How it showed.** An order was captured after the backup, and the search missed it for longer than the gateway keeps keys. It got `never_made`, was made again after the resume, and got a second hold and a second capture.

**Cause.** `never_made` tells a service that it is safe to make the order again. That rested on two things, the search and the order's old keys, and was said even when the keys could be gone.

| Option | Why it lost or won |
| --- | --- |
| Hold the order until the payouts are opened, as a refund is | An order that is made again looks like any new one, so this would stop all sales until that step |
| Save each id that got `never_made`, and hold those | Every request from the time of the outage gets that answer, which is 25,000 ids for each second of a sale |
| Look for its capture in the feed | A pending capture has no row |
| **Answer `not_shown` when a key as old as the backup may be forgotten** | Chosen. That code already means that the provider must be asked first |

**Cost.** After a backup that is older than 11 hours, with keys of a day, services get `not_shown` for orders where they got `never_made`.

**Left.** Nothing stops a service that makes the order again without asking.

**Test.** `ForgottenKeyTest.anOrderThatTheSearchMissesIsNotCalledUnmade`. Three scenarios expected `never_made` whatever the keys' lifetime, and now expect exactly the code that their lifetime calls for.
