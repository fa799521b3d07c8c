# restore-misses-a-later-gateway

**Found by** a model's reading of the design, and then shown in the simulation.

**How it showed.** A gateway was added after the last backup, and took an order. The cluster was restored, and resumed without that gateway. The order's repeat got 422 for the unknown name.
When its client sent it again without that name, it was captured a second time at another gateway. A payout that the lost gateway had paid needed no such change to be paid again.

**Cause.** A restore searches every gateway that it knows, and the list is in the backup. Neither the backup nor a known gateway has a trace of the lost one.

**Fix.** The operator supplies the fact, with `recover --gateways`. Until then no search counts as proof, so nothing gets `never_made` and the cluster can't resume. `LaterGateways` decides when to ask:

1. The backup of a cluster that has asked to add a gateway always asks.
2. The first gateway gets 409 `backup_needed` until the latest backup is such a one. So the latest backup never overlooks a gateway.
3. An older backup asks once a resent request names an unknown gateway. Money reaches an added gateway only through a request that names it, so a complete resending always brings the name.
   Since 0.6, if it is resumed before anything is resent, [the era](../recovery.md#refusing-in-both-histories) refuses the repeats, and payouts wait for the names in any case.

| Also considered | Why not |
| --- | --- |
| Ask at every restore | It breaks the restore scripts of every cluster that has only `--gateway` |
| Leave a mark at the older gateways, such as a void under a reserved reference | It needs a live authorization there, real adapters may refuse it, and the old gateway may be down just when a new one is wanted |
| A new backup for each added gateway | It costs more, and protects only the latest backup |

**A closed account** blocked a restore for the opposite reason: it could never be searched, and silence doesn't tell a closed account from an outage. The operator now says so with the state `closed`, which is refused while the account answers.
At first any silent gateway could be closed. A model-run review saw that an operator could thus pass over one in an outage, and pay its payouts again. During a restore, only one that the backup has as retired can now be closed.

**Test.** `LaterGatewayTest`. Its `anOlderBackupThatIsResumedAtOnceMakesNothingTwice` ended, before 0.6, with two captures and two payouts.
