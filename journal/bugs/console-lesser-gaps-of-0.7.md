# console-lesser-gaps-of-0.7

**Found by** a model-run test of the console of 0.7.0.

| How it showed | Fix | Test in `console/test` |
| --- | --- | --- |
| A seller with no sale had no Settings | The page offers them | `whole-truth.js` |
| Approve and Reject fell off the table at 1280 px | The table has one column less, and its words wrap | `approvers.js` |
| An approver saw raw fields, and Audit's rows of approvals named no seller or kind | [Both describe the request](console-approves-a-refund-by-its-share.md) | `approvers.js` |
| A repayment's reason was shown nowhere | The statement reads it for each such line | `approvers.js` |
| Messages named a key's limits, and wrong values, by the API's fields | The console rewords those | `approvers.js`, `stale.js` |
| A summary in `asia/kolkata` was refused | [The API takes either case](time-zone-is-refused.md) | None. `CronScheduleTest` has it |
| Withdraw was titled Reject | It has its own words | `approvals.js` |
| Two of the sandbox's cards did nothing with `--stripe` | They aren't offered there, and one whose capture is declined is | `stripe.test.js` |
| A key that was revoked was signed out with no reason | The page signs in again with it, and shows the refusal | `whole-truth.js` |
