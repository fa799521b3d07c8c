# month-file-blames-older-refund

**Found by** a model-run test of the books.

**How it showed.** A day's file had one stray row. `reconcile FILE --from` also named a refund of three days before, which had failed on that day.

**Cause.** The stray row made the command read the older journal. That brought in the refund's own entry, and its failure was then taken out, which left a posting with no row.

**Fix and test** are those of [period-file-blames-failed-capture](period-file-blames-failed-capture.md): an operation with no row, whose own entry isn't in the period, is left out.

**Cost.** None.
