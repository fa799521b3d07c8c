# Reserves after a restore

**Problem.** A reserve depends on the order of its seller's entries: a share is capped by the balance, a debit draws what is there, and a rate applies from its change on.
A restore brings entries back in another order. Settings come first, then payouts from the feed, sales after 65 s, and chargebacks last. [A seller was paid their reserve](bugs/restore-pays-out-the-reserve.md) that way.

| Option | Verdict |
| --- | --- |
| Hold every recovered share whole | It leaves a seller in debt whose reserve had been released and paid. Not built |
| Date every entry, and replay each seller in that order | Exact, but an adapter's operation has no time, and nor has a release that is sent again. Not built |
| Hold the payouts of every seller with a reserve | Up to 100,000 holds on a shard, nearly all for nothing. Not built |
| **Book what the record settles, and hold a seller for the rest** | Chosen |

The ledger shards now commit the restore's stage, which also lets [a lost repayment](bugs/restore-refuses-repaid-debt.md) through. Their leader puts it into the log ahead of the first command that depends on it.

| Lost work of one seller | Result |
| --- | --- |
| Sales, releases and payouts | Exact, in any order. A lost payout was covered, so a share only waits for it |
| Debits that the backup's reserve covers | Exact |
| Other debits or a debt, beside credits of another checkout | A hold |
| A debit and a release of the same leg | A hold |
| A longer period | A hold |
| A new rate beside a sale or release | A hold, also for a new seller whose settings did come first |
| A release that fell due meanwhile | It waits until the payouts open, so the debits draw first. The reserve may be larger until its next release |

**A wrong guess.** We first delayed the timed release of pending funds too, and took that for the safe side. Seed 128 of `lost-books` showed the same difference for a release by a call, which the cluster can't delay. So both now get the hold.

We also took every debit after the resume for new. A model-run test showed a lost refund that only the provider's list named, and that is booked later. So debits count until the payouts open, and a new one may then cause a needless hold. A further test showed one from [a second list](bugs/second-list-shrinks-the-reserve.md), so a lost refund's entry now says what it is.
The same test showed that a waiting share wasn't taken from an older share's release. The suite below never releases a reserve, so it had missed that.

**Evidence.** The suite `lost-books` plays 23 kinds of write, takes a backup at a random step, and restores by the manual. Half of its seeds send the payments again in a shuffled order first.
It compares every account, status, setting and reserve with the lost cluster's. It also showed that a release which had failed would succeed if it was sent again, so the manual now says to leave those out.
It passed 200 new seeds at a plain gateway, 150 with one capture and 150 at the fake Stripe.
