# dinar-file-with-total-row-is-refused

**Found by** a model-run test of the fix of [thousands-of-dinars-read-as-decimals](thousands-of-dinars-read-as-decimals.md), which caused it. It is **open**: no fix has been tried, and it has no test.

**How it shows.** A file of KWD with decimal commas, and a total row without a currency, stops `reconcile FILE --amounts major`.

**Cause.** `SettlementFile.decimalMark` also asks the total row. That counts as having two decimals, and so suggests a point where the rows suggest a comma.
