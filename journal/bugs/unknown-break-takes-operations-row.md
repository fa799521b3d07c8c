# unknown-break-takes-operations-row

**Found by** a model-run test of the fix of [period-file-counts-later-break](period-file-counts-later-break.md), which caused it.

**How it showed.** A resolved unknown row had a capture's id and amount. A file without that row was said to lack the capture, and one with the capture twice passed.

**Cause.** An unknown row's break took any row with its amount, since a row of a known type can be unknown too, as a fee of the wrong sign is.

**Fix.** It takes a row of a known type only if its `detail` has that type.

**Test.** `RowBreaksTest.itNeverTakesTheOperationsRow`.
