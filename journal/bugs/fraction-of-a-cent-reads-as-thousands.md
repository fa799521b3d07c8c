# fraction-of-a-cent-reads-as-thousands

**Found by** a model's reading of the fix of [ordinary-settlement-files-misread](ordinary-settlement-files-misread.md).

**How it showed.** With `--amounts major`, USD `25.995` was read as 25,995 dollars, even beside `25.99`. `reconcile` then named a difference of that size.

**Cause.** Three digits that can't be whole cents were always thousands, and counted as proof that the file's decimal mark is the other one.

**Fix.** They go by the file's other amounts, as `25.990` does, and are refused if those make them decimals. Only where no amount shows the mark does `1,234` suggest it. `25.995` in major units suggests nothing.

**Cost.** A file in major units that has points for thousands, and no decimals anywhere, is refused with the reason. A file with amounts such as `1,234` is read twice.

**Test.** `SettlementFileTest.aFractionOfACentIsNeverReadAsThousands`.
