# Rebuilding the gateway's budget on fair lanes (not built)

**Problem.** [The budget](gateway-budget.md) combines five limits in `GatewayBudget.room`, and several detectors feed them. Each was added for one
late payment, and nobody can say what they do together. This entry is the plan for a simpler one. Only its first piece, `RunLane`, exists.

**The design.**

1. Each kind of work has a lane with a weight, and a fair queue serves the lanes. It replaces the deadlines of `CallQueue` and the shares' token buckets.
2. **The queue rule** refuses work whose lane's queue is longer than its patience.
3. **The window rule** refuses work whose lane owes more calls than the gateway has lately served. A stated rate, or else a constant, is its floor.
4. One `RateController` finds a rate that is unknown or falling, since the 60 s are promised without a declared one.

`CrowdTrial`, `PaceTrial`, the controllers of single lanes, the runs' slow start and the paces of `GatewayBacklog` would go. The owner's rounds and `PendingWrites` stay.

**What a prototype showed.** A model-run prototype on 0.6.0, with no controller for single lanes, passed 58 of 82 admission cases where 0.6.0 passed 75.
Thirteen of its failures had a limit that nobody declared, and five expected work to be accepted at a stuck or slow gateway. It took a lock for every
checkout, and never ran at full rate. So the hard part is the undeclared limit on one kind of call, and no test of that may be loosened.

**What `RunLane` has taught.** It is the window rule for one lane.

- A call must keep its place past its timeout, or an adapter's queue grows without bound.
- An empty search doesn't show that a copy has left that queue. Only the operation, or an answer to a copy, does.
- An answer of `pending` must count as served, or a slow bank shuts the lane.
- A window of the pace times the answers' time feeds on the queue that it causes. That time needs a cap.
- A gateway that answers nothing has no queue that moves. With the window alone, a run stopped at 30 payouts a node, and `LostScheduleTest` failed.
  The rule for outages had to stay beside it. The prototype's five refusals are likely the same.

**An order of work.**

1. `CallCounts` and `Lease` go between nodes with one cell for each `Priority`, and no length. A new lane needs a feature level, and the old form for as long as 0.6 may be a peer.
2. Swap `CallQueue` for the fair queue alone. `GatewayBudgetTest` pins its order.
3. Move refunds, payouts, voids and captures of holds to the window rule one at a time, with `InsistentBurstTest` and `StuckPaymentsTest`. Two cases of the first are expected to fail today, and may then pass.
4. Keep the flag that lets a checkout pass without a lock while the gateway is well.
5. Compare both designs on the suites of `AdmissionSuites`, on `waiting-crowd`, and on the brownout at 25,000 a second.
