# backup-hangs-on-full-volume

**Found by** a model-run test of the operator's tools.

**How it showed.** With its volume full, `tpay backup` logged "the disk is full; waiting for room" and never ended, so a nightly job reported no failure. `tpay restore` did the same.

**Cause.** Both wrote through a node's `FileDisk`, which repeats such a write without limit.

**Fix.** They open it with `failingWhenFull`, and exit 1 with the cause. A failed backup leaves its folder without a manifest, as before. It costs nothing.

**Test.** `BackupTest.aWriteToAFullVolumeFails`.
