# console-approver-and-stale-dialogs

One model-run test of the console's fixes found six bugs. All are **fixed**, and each has its own file.

- [A run's approver wasn't warned](console-run-approver-is-not-warned.md)
- [An approved refund was divided otherwise than stated](console-approved-refund-is-divided-otherwise.md)
- [A release's amount went stale](console-release-goes-stale.md)
- [A repeat took an id that awaited approval](console-resend-takes-an-awaited-id.md)
- [A take-over's approver read only an amount](console-take-over-approver-reads-nothing.md)
- [An attempt read as declined, though its challenge was given up](attempts-show-a-decline-that-never-was.md)
