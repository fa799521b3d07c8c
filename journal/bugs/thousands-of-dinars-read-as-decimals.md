# thousands-of-dinars-read-as-decimals

**Found by** a model-run test of settlement files, as a lead from reading.

**How it showed.** With `--amounts major`, KWD `115,725` was read as 115.725 dinars, although the file's other amounts had a decimal point.

**Cause.** In a currency with three decimals, three digits after one mark were always decimals.

**Fix.** They go by the file's other amounts, and are decimals only if none shows the mark.

**Cost.** Such a file is read twice. One that has both `115,725` and `1.250`, and no amount that tells, is refused with the reason.

**Test.** `SettlementFileTest.threeDigitsOfADinarGoByTheOtherAmountsToo`.
