# audit-log-misses-quiet-acts

**Found by** a model-run test, and a model's reading of the code.

**How it showed.** A re-drive and a full refund of 0 left no record. Nor did `stuck settle`, if the node that was asked died
after the leader had taken the word.

**Cause.** Only a refund's parts had acts, a re-drive commits nothing, and the asked node filed the word afterwards.

**Fix.** The first two have acts now. The leader files an operator's word itself, under the id that the asked node uses too.

**Cost.** A re-drive waits up to half a second for the ledger.

**Test.** `AuditFeedTest.writesThatMoveNothing` and `anOperatorsWordWhoseNodeDiesBeforeItHearsBack`.
