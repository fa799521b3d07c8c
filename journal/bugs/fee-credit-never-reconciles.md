# fee-credit-never-reconciles

**Found by** a model-run test of the books.

**How it showed.** The gateway gave a fee back, as a `fee` of -1500. Its break was resolved as `in`, and the gateway's own file still differed.

**Cause.** A file may write money that goes out as negative, so it read the row as a fee. The operator's direction counted only for rows of an unknown type.

**Fix.** It counts for any row that the feed didn't understand.

**Cost.** The command reads the breaks whenever a row differs.

**Test.** `RowBreaksTest.eachPeriodGoesByItsOwnRows`.
