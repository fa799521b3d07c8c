# One gateway's outage stopped the expiry of holds at another

**Found by** a model-run test on real processes.

**How it showed.** 1,400 large holds expired at a silent gateway. A healthy one allowed one capture, and had 20 orders with a shipped leg and a pending one. None was woken at its time, so the authorizations lapsed, and no shipped leg was paid for. 12,000 ordinary holds did the same with the default heap.

**Cause.** All gateways' holds were woken from one index, and under one set of limits. Those whose voids couldn't leave stayed in memory, and kept the limits reached. [An earlier fix](one-gateways-outage-fills-the-memory-share.md) had lowered one of them, on the wrong view that nobody waits for an expiry. With one capture, the expiry is the capture.

**Fix.** [Each gateway has its own indexes, counts and part of the memory](../memory-for-each-gateway.md). The indexes come with the level of 0.8.

**Cost.** A sale adds to one more number when it starts and when it ends.

**Test.** The suite `woken-checkouts`, and `ParkedSagasTest` for holds that were parked before the upgrade.
