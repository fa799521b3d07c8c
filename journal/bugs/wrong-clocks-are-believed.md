# wrong-clocks-are-believed

**Found by** a model's reading of this project's manual and code. **Partly fixed.**

**How it shows.** Nodes that start with clocks which are all ahead void holds and release funds early, and the ledger's time never goes back.

**Cause.** A start has no earlier offset to go by: see [the time of day](../cluster-clock.md).

**Fixed.**

- A minority that started alone believed clocks up to two weeks past its last run. Beyond five minutes it now needs a witness, and until then goes on from its last run.
- A node that restarted took the last `confirm-time`, of whatever age, for the present. Only a change of that setting now counts.

**Still open.** Most clocks are believed at a first start, if the gateway's errs with them, and up to two weeks ahead at a full restart beside a gateway that sends no `Date`. Each time the nodes see just what they would if the clocks were right.
So the only other rule is to ask an operator in both histories, after every stop of over five minutes. Until one came, holds would outlive their deadlines and entries would be dated too early. That wasn't built.

**Cost.** A minority that starts alone after a real outage, with no `Date` to go by, dates its entries too early until a majority is back or an operator confirms the time.

**Test.** `ClusterClockTest.aMinorityNeedsAWitnessForAShortStopToo` and `aTimeThatWasConfirmedBeforeTheStartIsNoWitness`. `clocksThatAllStartAWeekAheadAreNotBelieved` is expected to fail.
