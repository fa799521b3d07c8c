# dinar-file-with-total-row-is-refused

**Found by** a model-run test of the fix of [thousands-of-dinars-read-as-decimals](thousands-of-dinars-read-as-decimals.md), which caused it.

**How it showed.** A file of KWD with decimal commas, and a total row without a currency, stopped `reconcile FILE --amounts major`.

**Cause.** `SettlementFile.decimalMark` also asked the total row. That counts as having two decimals, and so suggests a point where the rows suggest a comma.

**Fix.** A row without a currency suggests a mark only if no other row does. Leaving it out altogether would have refused a file of dollars in which only the total tells. It costs nothing.

**Tests.** `SettlementFileTest.aTotalWithoutACurrencyOutvotesNoRow` and `butItCountsWhereNoRowTells`.
