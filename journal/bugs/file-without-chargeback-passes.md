# file-without-chargeback-passes

**Found by** a model-run test of the books.

**How it showed.** An order was refunded in full and then charged back. A settlement file without that chargeback passed `reconcile FILE`.

**Cause.** All of that chargeback was posted by its break, and no entry of a break was due in a file, since a break may be found long after its operation.

**Fix.** A leg's break is posted with its late fact, so its entries are due. So are those of any other break, if the period has no start.

**Cost.** None.

**Test.** `FileCheckTest.aFileMustHaveWhatOnlyABreakHasPosted`.
