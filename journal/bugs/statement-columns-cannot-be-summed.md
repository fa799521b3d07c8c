# statement-columns-cannot-be-summed

**Found by** a model-run trial of the product as a marketplace would use it.

**How it showed.** In a seller's CSV a refund was two rows, each with the refund's amount, fee and tax, and no sign. An adjustment of fees showed a fee of 0. One between two of the platform's accounts appeared too, with its internal reason.
The journal's CSV had the opposite fault: it dropped an adjustment's reason and key, and had no major units.

**Cause.** The columns printed the entry's stored terms, which only its kind gives a meaning.

**Fix.** The columns come from the postings. Fee and tax are the changes of those two accounts, and the amount is those plus the change in what the seller has. So the sums agree with the balances for every kind, also for one that is added later.
Adjustments and breaks that leave the seller's balance alone are left out. The journal's CSV has two more columns at its end, and takes `amounts`.

**Cost.** A row such as `payout_paid` now has zeros, and its amount is on the row that reserved it. The JSON keeps every entry, since its count and cursors are of all.

**Test.** `FinanceIT`.
