# repeated-finish-exits-1

**Found by** a model's reading of the recovery's code.

**How it showed.** `recover --finish` exited 1 when it was run again, as after a lost answer, although the restore was finished.

**Cause.** It began with a read of the restore, which gets 404 once the cluster is live.

**Fix.** It then repeats the last call, whose answer says whether the cluster `was_restored`. On any other cluster it still exits 1, since that is probably the wrong address.

**Cost.** One more field in an answer.

**Test.** `BackupIT`.
