# most-clocks-jump-and-time-stays-ahead

**Found by** a model's reading of this project's manual and journal.

**How it showed.** Two clocks of three were 30 days ahead for 5 s. Holds were voided, a schedule stopped for a month, and later sales were misdated.

**Cause.** A step of most clocks was followed at once, and a shard's time never goes back.

**Fix.** A step is followed only once it has lasted for 60 s. That holds in both directions: a jump back that was followed at once would make the return a step too. A node moves at once if a peer already goes by the new time, so all nodes step together, and a machine that was suspended catches up.

**Cost.** A true correction takes effect 60 s later. So does the time that passed while every node was suspended.

**Test.** `ClusterClockTest`, and the suite `wrong-clocks` with the planted bug `short-jump-followed`. The first rule for suspended machines undid every step backwards, which the unit test showed.

**A jump that lasts for over 60 s** was believed in 0.4.0, and this file argued that no fix is possible from inside: a correction and a wrong jump look the same on every node's clock. The argument holds, but the cluster need not decide from inside.
A step of over 5 minutes now needs the gateway's `Date` or an operator's word, and a cold start is checked against the node's last run. [The decision](../cluster-clock.md#a-witness-for-large-steps) has the options, and what is still assumed.
The tests are `ClusterClockTest.aLongJumpOfMostClocksIsNeverSeen`, and the planted bugs `long-jump-followed` and `cold-start-believes-clocks`.

**A minority that started alone** still believed any jump, if the gateway sent no `Date`. Its guess took a path of its own, which neither waited for the gateway nor asked for a witness of a long stop. Every time that a starting node
takes from clocks now passes one method, `ClusterClock.startAt`. The tests are `aMinorityThatGuessesNeedsAWitnessForALongStopToo` and `nodesWhoseClocksAllDifferWaitForTheServiceBeforeTheyGuess`.
