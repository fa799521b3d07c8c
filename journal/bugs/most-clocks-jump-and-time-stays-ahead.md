# most-clocks-jump-and-time-stays-ahead

**Found by** a model's reading of this project's manual and journal.

**How it showed.** Two clocks of three were 30 days ahead for 5 s. Holds were voided, a schedule stopped for a month, and later sales were misdated.

**Cause.** A step of most clocks was followed at once, and a shard's time never goes back.

**Fix.** A step is followed only once it has lasted for 60 s. That holds in both directions: a jump back that was followed at once would make the return a step too. A node moves at once if a peer already goes by the new time, so all nodes step together, and a machine that was suspended catches up.

**Cost.** A true correction takes effect 60 s later. So does the time that passed while every node was suspended.

**Test.** `ClusterClockTest`, and the suite `wrong-clocks` with the planted bug `short-jump-followed`. The first rule for suspended machines undid every step backwards, which the unit test showed.

**Still open: a jump that lasts for over 60 s.** No fix is possible from inside. Take a cluster that started with its clocks a month behind and is corrected, and one that started right and jumps a month ahead. Every node reads the same from every clock in both, and only the first should follow. Any wait only moves the line. Never following a step forwards is worse: after every machine was suspended, the cluster would take idempotency keys for younger than they are. `ClusterClockTest.aLongJumpOfMostClocksIsNeverSeen` is expected to fail.
