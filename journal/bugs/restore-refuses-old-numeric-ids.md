# restore-refuses-old-numeric-ids

**Found by** a model-run test on real processes.

**How it showed.** 0.4 confirmed an order whose shopper's id passes for a card number. After 0.5 had restored the backup, the order got 422 when it was sent again, and its seller was never credited.

**Cause.** `RulesForNew` spares only a request that the cluster has on record, and the restore had lost that record.

**Fix.** A restore notes the lost cluster's level. If that is an earlier one, the rules refuse nothing before the resume, and until the finish they refuse a payment only once the gateway has no trace of it.
Sparing whatever the gateway shows was the first idea. But the gateway knows only the total and the card, so a copy with a card number in its metadata, which the lost cluster had refused, would then have been stored. That can still happen in the restore of an earlier release.

**Test.** `RulesAfterRestoreTest.anOrderThatAnEarlierReleaseTookIsBookedAgain`.
