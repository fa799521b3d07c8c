# backup-fails-with-first-node-down

**Found by** a model-run test of restores.

**How it showed.** `tpay backup` failed while the first node of `TPAY_URL` was down.

**Cause.** It used only that node.

**Fix.** It moves on to the next after any failed call.

**Test.** `BackupTest`.
