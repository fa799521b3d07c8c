# accounting-format-file-is-refused

**Found by** a model-run test of the operator's tools.

**How it showed.** `reconcile FILE --amounts major` stopped at `$(13.00)`, as a spreadsheet's accounting format writes a refund, and at `$-13.00` and `€ -25,99`.

**Cause.** The sign was looked for only outside the currency's symbol.

**Fix.** It may stand on either side.

**Cost.** None.

**Test.** `SettlementFileTest.itsSymbolMayStandOnEitherSideOfItsSign`.
