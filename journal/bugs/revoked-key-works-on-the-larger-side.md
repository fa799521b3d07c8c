# revoked-key-works-on-the-larger-side

**Found by** a model's reading of the manual and the journal.

**How it showed.** With the directory's majority on the smaller side of a partition, the larger side went on honouring a
key that was revoked. The revocation got 504 and named those nodes.

**Cause.** Most nodes together may [renew the lease on the keys](../settings-lease.md).

**Fix.** A stored key works only at a node that hears from the directory, or from most of the nodes that host it. The
directory commits nothing without those, so payouts go on while it merely has no leader. Keys of the scope `checkout` are
exempt, and so is reading the cluster's state. The first fix exempted that scope's calls instead, which let a revoked
support key make refunds.

**Open** for checkout keys, since no fix keeps the promise that payments go on while the directory is down. A node on the
larger side gets the same packets whether the directory's nodes are dead or cut off. In the first case it must take the
key, so it does in the second.

| Option | Why not |
| --- | --- |
| Refuse checkout keys too, or let their calls wait | It is one condition in `Api`. Three dead nodes would then stop every sale of a cluster of a thousand |
| Refuse the revocation on the smaller side | The key would work on both sides, and also after the partition |

So the revocation is saved, gets 504 and names the nodes, and nobody is told that the key has stopped.

**Cost.** While most of the directory's nodes are out of reach, other stored keys get 503. By the same argument, a finance
key can't have both. `TPAY_ADMIN_KEY` works, and runs and schedules go on.

**Test.** `AdminOutagesTest.aKeyThatTheSmallerSideRevokesStopsOnTheLarger`, `andMakesNoRefundThere` and
`payoutsGoOnWhileTheDirectoryHasItsNodesButNoLeader`. `soDoesOneForCheckouts` is expected to fail.
