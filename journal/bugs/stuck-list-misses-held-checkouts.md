# stuck-list-misses-held-checkouts

**Found by** a model's reading of `Inspector`, and then shown by a simulation.

**How it showed.** A cluster was restored with 300 open checkouts on a shard. `GET /v1/stuck-checkouts` gave 257, as its `total` too, with no sign that any were missing. Of 300 that waited with a capture for the resume, it gave none.

**Cause.** A busy shard packs its open checkouts, and the list finds those by their calls under way. A restored leader keeps the calls from its dispatcher.

**Fix.** The list also asks `Recovery` which checkouts it is looking up or holding back. Refunds and payouts are never packed.

**Cost.** Each request for the list unpacks those checkouts, in a restored cluster only.

**Test.** `HeldPaymentsTest.soAreAllCheckoutsOfABusyShard`.
