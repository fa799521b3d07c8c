# slow-feed-keeps-cluster-from-starting

**Found by** a model-run test of [the wait for a witness of the time](wrong-clocks-are-believed.md), on real processes. **Fixed.**

**How it showed.** All nodes stopped for ten minutes beside a gateway whose feed took 2.5 s. They never started payments again, though each answer had a right `Date`.

**Cause.** The time was asked only of the feed, with a timeout of 2 s.

**Fix.** The timeout is 30 s, and every third question is a search.

**Cost.** Questions thin out to one in 10 s, so a gateway that returns is noticed that much later.

**Test.** `UnwitnessedTimeTest.aSlowGatewayIsAWitnessToo`.
