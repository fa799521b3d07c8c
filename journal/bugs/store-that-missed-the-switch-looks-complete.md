# store-that-missed-the-switch-looks-complete

**Found by** reading the code. **Fixed.**

**How it showed.** After `archive trail` or `--replace` in an outage, the old store looked synchronous and whole. A take-over from it went live without the holds, cancels and revocations that had been confirmed since.

**Cause.** The cluster told a replaced store only once, and a store that is down can't be told at all. `promote` finds a loss only in the settlement feeds, where such work leaves no row.

**Fix.** The directory keeps the stores that were left, and tells each whenever it returns. Until one knows, the cluster confirms nothing: a success becomes 504 or 503, and webhooks wait. Sales still reach the gateway.
Once a feed shows a capture that was first asked for after the switch, a promotion from that store is sure to find it, and answers go on. See `UnseenSwitch` and `SwitchWitness`.
Refunds and payouts wait too. After `--replace` they used to leave at once, while neither archive had them.

Answers also go on once a replacing archive protects the cluster, since a restore from that loses nothing. If nothing is sold after that, and the replaced store returns only after the cluster is lost, an operator who restores the wrong one of the two gets
[an old store that passes for complete](archive-tail-loss-is-unseen.md).

**A wrong guess:** that the only way was a question at every promotion. The gateway survives the cluster too, and can carry the missing fact.

**Cost.** After a switch in an outage, nothing is answered until the first new capture is in the feed. A shop with no sale meanwhile must replace the store, or wait for it.

**Test.** `MissedSwitchTest`, and `ReplacedArchiveTest.aStoreThatWasDownLearnsOfItWhenItIsBack`.
