# revoked-key-works-on-the-larger-side

**Found by** a model's reading of the manual and the journal.

**How it showed.** With the directory's majority on the smaller side of a partition, the larger side went on honouring a
key that was revoked. The revocation got 504 and named those nodes.

**Cause.** Most nodes together may [renew the lease on the keys](../settings-lease.md).

**Fix.** A stored key now needs the directory's own word for all but the calls of the scope `checkout`, and for all but
reading the cluster's state.

**Open** for those calls. The larger side sees just what it would if the directory had died, and checkouts must then go
on. So one of those two promises has to give way.

**Cost.** While the directory is down, payouts and other calls get 503 unless they use `TPAY_ADMIN_KEY`. Runs and
schedules go on.

**Test.** `AdminOutagesTest.aKeyThatTheSmallerSideRevokesStopsOnTheLarger`. `soDoesOneForCheckouts` is expected to fail.
