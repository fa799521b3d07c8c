# revoked-key-works-on-the-larger-side

**Found by** a model's reading of the manual and the journal.

**How it showed.** With the directory's majority on the smaller side of a partition, the larger side went on honouring a
key that was revoked. The revocation got 504 and named those nodes.

**Cause.** Most nodes together may [renew the lease on the keys](../settings-lease.md).

**Fix.** A stored key, or a callback's secret, works only at a node that hears from the directory, or from most of the nodes
that host it. The directory commits nothing without those, so payments go on while it merely has no leader. And a
revocation is confirmed only once no node can have a lease from before it. Otherwise it gets 504.

Only reading the cluster's state and `/metrics` goes by the wider lease, since that is how an outage is seen. A revoked key can
do that on the larger side, but only while its revocation is unconfirmed.

| Option | Outcome |
| --- | --- |
| Exempt the calls of the scope `checkout` | Our first fix. A revoked support key made refunds |
| Exempt the keys of that scope | Our second. We took it for proved, since a node can't tell a dead directory from one that is cut off. That only shows that it can't serve in both cases. Such a key charges cards and makes refunds |
| Refuse the revocation on the smaller side | The key would work on both sides, and also after the partition |
| Exempt no key | Chosen |

**Cost.** While most of the directory's nodes are out of reach, stored keys and callbacks get 503. So three dead nodes of
the directory's five stop the sales of a cluster of any size, until one is back. `TPAY_ADMIN_KEY` works, and open payments,
runs and schedules go on.

**Test.** `AdminOutagesTest.aKeyThatTheSmallerSideRevokesStopsOnTheLarger`, `andMakesNoRefundThere`, `soDoesOneForCheckouts`,
`norIsACallbackJudgedThereByASecretThatMayBeRetired` and `payoutsGoOnWhileTheDirectoryHasItsNodesButNoLeader`, and the suite
`divided-decisions`.
