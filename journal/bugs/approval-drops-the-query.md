# approval-drops-the-query

**Found by** the first test of approvals with a chargeback that several legs share. **Fixed** before any release had it.

**How it showed,** by reading. Such an allocation names its leg in `?seller=`. A limited key's request was saved without that, so it failed once it was approved.
Equal allocations for two legs also had one digest, and counted once toward the daily amount. The audit record lacked the leg too, so it couldn't be sent again after a restore.

**Fix.** Both keep every parameter but those that say how long to wait: see `Target.repeatable`.

**Test.** `ApprovalsTest.soDoTheOtherWaysToCreditASeller`.
