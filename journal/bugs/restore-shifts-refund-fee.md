# restore-shifts-refund-fee

**Found by** a model's reading of this project's manual. A model-run test of a restore found the time and the key.

**How it showed.** A leg has two refunds of 5 and a fee of 10%. After a restore they are sent again in the other order, and the one unit of fee goes to the other refund.
A refund that `recover` booked also had the time of the recovery, and no `key`.

**Cause.** A refund's fee and tax keep the leg's running total in proportion, so they depend on the refunds before it. The gateway had none of these facts.
Booking in the feed's order wouldn't do: that is the order in which refunds succeeded, not that in which they were reserved, and it lacks those that were declined.

**Fix.** A refund's request has its fee, tax, time and key's name in `metadata.terms` (`RefundTerms`), and a restore books it with those. We had feared that figures which don't follow from the refunds before would break the leg's totals.
But a declined refund already leaves such totals, and the `rounding_*` entries even them out. Figures that the leg no longer has room for are worked out anew.

The feed has no metadata, so a refund that is booked from its row takes a search first (`LostTerms`). Whether a request has the terms is stored with the refund, since a key must keep its request across an upgrade.

**Cost.** About 30 bytes in each refund's request. Refunds of 0.4 have no terms. They get their fees again only if they are sent again in their first order, as the manual asks.
Nothing that survives has that order, and refusing to book a refund that was paid would overstate the seller's balance by all of it, to save one minor unit.
A refund that is made anew now has another body under its old key, which caused [`restored-refund-meets-its-used-key`](restored-refund-meets-its-used-key.md).

**A capture that failed late** still shifted a fee in 0.5. Its failure is booked first and takes the leg's whole fee back, and only a share in proportion was set free for the refund. Since 0.6 the whole sale is, within the command:
`RestoredDetailsTest.aRefundKeepsItsFeeThoughItsCaptureFailedAfterIt`.

**Why the entries and `finished_at` keep the time of the recovery.** A restored cluster answers reads from its first second, and learns of the refund only after its promotion. By then it may have given a closed statement for
any period up to the present. An entry with the old time would change that statement, and [a period that has ended never changes](../closed-periods.md). It would also break the order by time in which statements search the journal.
The only way to keep both would be to refuse every period after the backup until the restore is finished, which can take days and never happens in a drill.

`finished_at` is when the ledger had the refund's last entry, so that a client who reads it finds the refund in any statement up to that time. An earlier one would break that.
Nor is the old one known: it came after the request left, and an operation has no time. The feed's row has one, but of the gateway's clock, and a refund that is sent again is booked before its row is read.
`created_at` says when the refund was asked for, and is kept.

**Test.** `RestoredDetailsTest.refundsThatAreSentAgainInAnotherOrderKeepTheirFees` and `aRefundThatNobodySendsAgainKeepsItsFeeTimeAndKey`. `aRecoveredRefundIsPostedAndFinishedAfterThePeriodsThatWereRead` holds the times.
