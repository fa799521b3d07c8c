# timely-3ds-pass-is-timed-out

**Fixed, but for the last second at an adapter without `passed_at`.** **Found by** a model's reading of this project's manual and journal.

**How it showed.** Two shoppers passed 20 s early, unreported, and both timed out. For one the reads got 502 for two minutes. For the other the adapter gave no `passed_at`. Likewise an unreported failure in the last 30 s read `timed_out`.

**Cause.** The last read was given up after 20 failures. And without a time from the gateway, only a read before the deadline proves anything, and the latest could be 30 s before it.

**Fix.** The last read is repeated until it is answered. Only answers that show no such operation count towards giving up. From level `V0_4`, a challenge is also read 5 s and 1 s before its deadline.

**What has no fix.** Let R be the moment at which the gateway serves the last read before the deadline. A pass between R and the deadline, and one just after the deadline, give the same answer to every read: not passed up to R, and passed at the next. With no date and no callback, a node must treat them alike.
Counting both would charge a shopper who was late, so neither counts. More reads shorten the gap, but can't close it, since a node can't choose when a read is served. The same holds for a failure's reason, since failures have no time.

**Cost.** Two more reads and commits for a shopper who walks away. A checkout stays `requires_action` for as long as its reads get no answer; its shop can cancel it.

**Tests.** `ShopperDeadlinesTest`: `aPassCountsHoweverLongItsReadsFail`, `anUnreportedPassCountsAtAnAdapterThatDoesNotDateIt`, `anUnreportedFailureBeforeTheDeadlineIsADecline`, and `anUnreportedAndUndatedPassCountsInTheLastSecond`, which is expected to fail. `ChallengedShoppers` accepted any `timed_out` of an order with a short `timeout_s`. It requires that this time ran out after a pass that counted.
