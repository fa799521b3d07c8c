# two-moves-pass-for-a-restart

**Found by** [the opening on separate machines](../where-the-time-goes.md), as a lost zone's replicas moved back. **Fixed.** Nothing was lost.

**How it showed.** One shard held its requests for 2.5 s, and then refused them for about 3 s more, with "most of this shard's nodes have restarted". Beside a feed that was down, it would have waited for an operator.

**Cause,** as the simulation showed it. A replica that has moved starts in doubt until its leader answers. The leader counted each doubt for a second, and took two for a majority that had restarted.
The real run's logs don't record the doubts, so we can't prove that its shard took the same path.

**Fix.** A newcomer that has all the promises of an assured host says so, and isn't counted. To its peers that is as if the old host had fallen silent, which is always allowed.
The first fix spared the heir of any running host. A model-run review saw that two replicas on old disks could then have shed their doubt by moving, so the hand-over now says whether the host was assured.

**Tests.** `SuccessiveMovesTest`, and the suite `moved-old-disks` for the second fix, without which a completed sale reads 404 there.
