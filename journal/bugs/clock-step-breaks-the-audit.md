# clock-step-breaks-the-audit

**Found by** two model-run benchmarks of 0.4.0, whose machine stepped its clock by 72 s and 82 s. It is fixed.

**How it showed.** The load tool's audit reported broken promises, and it wasn't known whether the product had broken them.

**Cause.** Only the audit. It places the nodes' timestamps on a clock that it fixed at the start of the run, and the nodes follow a step after 60 s. In a run of 90 s with every process stepped by 72 s, `meaning` and `protocol` broke.
The examples that the report gave all compare a node's time with the run's. The checks of money, entries, totals and order of statuses held. One of the first two runs also broke `refused`, which this run didn't repeat.

**Fix.** The load tool compares its machine's time of day with its own clock before it audits. After a step it gives no verdict, and says why.
