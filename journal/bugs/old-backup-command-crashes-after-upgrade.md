# old-backup-command-crashes-after-upgrade

**Found by** a model-run test of the operator's tools.

**How it showed.** Once every node ran 0.4, the `tpay backup` of 0.3.0 on another host exited 1 with "unknown feature level 3", and made no backup.

**Cause.** That command parses the manifest's placement, and so its level.

**Why there is no fix.** The command is released. It could only be satisfied with a manifest that names a false level, and 0.3.0 would then try to restore data that it can't read.
The changelog has the upgrade step. There is no test, since nothing in this build is wrong.
