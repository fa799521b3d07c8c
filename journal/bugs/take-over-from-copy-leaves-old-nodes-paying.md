# take-over-from-copy-leaves-old-nodes-paying

**Found by** a model's reading of the manual and the journal.

**How it showed.** A take-over of a copy of the store went live at once, while the old nodes never saw its seal. After any restore that lost history, nothing checked that they were stopped.

**Cause.** Only the manual asked for it.

**Fix.** A take-over at another address than the old nodes' gets 409 `may_be_copy` from `promote`, until the operator chooses `--recover` or `--no-recover`. After a recovery, [payouts wait](../recovery.md#refusing-in-both-histories) until the gateways refuse the old keys, or the operator says that the nodes are destroyed.
A copy that is mounted at the very same address can't be told from the store itself. Nor can the cluster know that a key which it is given is really the old one.

**Test.** `CopiedArchiveTest`, and `UntracedTest.payoutsWaitWhileAnOldNodeCouldPayToo`. `CopiedArchiveTest.norIsOneAtTheSameAddress` is expected to fail.
