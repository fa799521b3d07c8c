# returned-payout-answers-paid-after-restore

**Found by** a model's reading of the recovery's code.

**How it showed.** A payout came back after the backup, and read `returned`. Sent again just after `promote` it answered `paid`, until the feed had been read. That was so whether the backup lacked it, or had it as pending or paid.

**Cause.** A search shows a returned payout as succeeded. Only the return's row says more, and the answer didn't wait for it.

**Fix.** Until the resume, a request for a payout gets 503 while its shard has yet to judge the rows from before the promotion, or while a return's row waits for that payout. One that the books lack is then booked with its returns in one step.
A plain read still shows the books as they are, as it does of everything in a restored cluster.

**Cost.** Payouts that are sent again wait for the feed, as the resume does anyway.

**Test.** `ResentTooSoonTest.aPayoutThatCameBackNeverAnswersPaid`.
