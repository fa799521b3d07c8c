# ordinary-settlement-files-misread

**Found by** a model-run test of the books.

**How it showed.** With `--amounts major`, USD `25.990` was read as 25,990 dollars, in a column formatted for KWD's three decimals. A total row whose label stood under `type` was refused. A file in Windows-1252 was refused for its amount.

**Cause.** Three digits after a mark were always thousands, unless the currency had three decimals. A total was looked for only under `id`. Bytes that aren't UTF-8 became a replacement character.

**Fix.** Where both readings are whole minor units, the file's other amounts say which mark is the decimal one. If they don't, a major amount is refused with the reason. Refusing always was simpler, but would have stopped every file with JPY `25,000`.
A total's label may stand under `type`. A cell that isn't UTF-8 is named as such.

**Cost.** A second pass over a file that has such an amount.

**Test.** Four cases of `SettlementFileTest`, from `threeDigitsAreThousandsOrDecimalsAsTheFilesOtherAmountsShow` on.
