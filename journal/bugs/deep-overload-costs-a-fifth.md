# deep-overload-costs-a-fifth

**Found by** a model-run test on three nodes of one core. It is **open**.

**How it shows.** At two and a half times their capacity, nodes completed [77% to 84%](slow-nodes-take-more-than-they-finish.md#nodes-of-the-usual-speed) of what they did at it. The aim is 90% at five times, which we didn't reach with real nodes of the usual speed. No payment was late.

**Cause.** It wasn't profiled. With small carts the nodes refused five requests for each that they took, and each refusal is read and answered on the same cores. In [a model](../short-turns.md#what-stands-in-the-way), refusals alone leave 82% at five times. With 50 legs there are too few refusals to explain it, and the intake swung between none and twice the capacity.

**Not tried.** Reading clients' sockets less often would spare the refusals, but it holds back the reads and cancels on those connections too.

**Test.** `FullLoopTest.fiveTimesTheCapacityCostsOnlyTheExcess` is expected to fail. It shows only the refusals' part.
