# `reconcile` passed without a dispute that Stripe had listed late (fixed)

A model-run test on real processes found it in 0.7.0, at the fake Stripe. After half a minute with no sale, a dispute was listed 4 s
after its event. `reconcile` exited 0 without it, and a run paid the money out.

The first reader had passed that second. The sweeps rest for an hour or more when no money moves, and neither an event nor `reconcile`
woke them. The feed's watermark is the first reader's, so nothing showed that a sweep was still due.

An event now counts as money that has moved. In a quiet time the first reader goes over all of it again, in the same request. And
`reconcile` asks for a recheck of at least the last 90 s, and waits until the shards have matched its result.
[The decision](../late-rows-and-wrong-dates.md) has the options and the costs. `LateRowsTest` has a case for each of the three.
