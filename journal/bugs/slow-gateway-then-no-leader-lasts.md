# slow-gateway-then-no-leader-lasts

**Found by** a model-run test on three nodes of one core.

**How it showed.** Carts of 50 legs came at 2.5 times the capacity, while the gateway took 8 s a call for 20 s. Then no leader lasted. Two minutes later, with no load, none of 300 sampled checkouts had ended.

**Cause.** A new leader inherited every open call in one turn of its loop, which outlasted its heartbeats. Its successor did the same, and giving the calls up took as long. Admission counted an authorization as one call, so a node came to hold 460,000 against a limit of 250,000.

**Fix.** Taking over, giving up, timeouts, pauses and waits for the lease run in slices, and the metrics visit no call. Admission counts the captures that each open authorization will bring. A burst of answers is spread over turns, an entry is bounded by what it costs to apply, and a backlog's captures are saved together.
[Turns that don't grow](../slices.md) has the design and the numbers.

**Cost.** A node refuses orders sooner while its gateway is slow, since it counts their captures from the start. A leader starts at most 20,000 inherited calls a second. In a backlog, a capture's success may be saved up to 2 s later, unless it is its checkout's last.

**Test.** `BacklogTest` in the simulation, `GatewaySchedulerTest.theCapturesOfAnInheritedBacklogAreSavedCheckoutByCheckout`, `BatchLimitTest` and `BurstsTest`.
