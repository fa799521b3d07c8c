# No new key for a refund or payout

**Problem.** Model-run tests paid a refund or payout twice in three ways.

| The gateway | What 0.6.0 did |
| --- | --- |
| Stored a 500 for a pending payout, and its search lagged 60 s | It took a new key after 34 s, because the search was empty |
| Promised no bounds, answered 502, and forgot keys after 45 s as it had said | It sent the expired key after each empty search |
| The same, with a stored 500 | The leader waited for an operator, but saved nothing. The next one sent the expired key |

**Options.**

| Option | Result |
| --- | --- |
| Wait longer | It only moves the lag at which money moves twice, and misses the minute |
| Never repeat such a call at all | [Built for 0.6](bugs/two-broken-bounds-pay-twice.md). One lost request stayed open for good: 2 of 20 seeds of `faults` never ended |
| Require gateways to close keys | Some providers can't |
| **Repeat under the same key while it must be remembered, and take no new one** | In 40 seeds of `faults` at a gateway that closes no keys, six payments needed the operator |

**The rule** is in two places of `CallSafety`. `outwaitOrLeaveToOperator` turns every proof by time bounds into `Unprovable`, also one that an
earlier release saved or passed on. `lastSendableMs` ends the repeats. The wait is committed, and below level 6 it is written as a
proof that takes 24 days, which 0.6 honours too. Safety doesn't rest on that entry: a leader that lacks it works out the key's age itself.

A stored error must be seen twice, since a proxy can hand over another call's 500 and the second copy costs nothing.

**Wrong guesses.**

- We took a reversal for partial once a late fact had lowered what was due. Its open attempt is still for the whole capture, so
  the gateway declines a second one. Seed 34 of `faults` left a checkout to the operator for no reason.
- A refused connection, a 401 and a 421 counted as copies that may have run. That had been harmless. Now it would have started the
  key's life, and a long outage would have left every payout to an operator.
- A restored cluster dates each held call by its backup. After a backup of half a day, every unsent payout would have needed its own
  settling. The operator has already decided on them with `recover --resume`, after a search, so their keys count from the resume.
  That is the one place where a key may be sent after a lost cluster's use of it is forgotten.

**Cost.** At a gateway that closes no keys, each refund or payout that stores a 500 and makes nothing needs an operator. So does one
that a chargeback overtakes while it is in doubt. If keys last under about two hours, so does one that is unanswered at a change of
leader, unless it opened in the last seconds, because a new leader allows an hour for its clock.

**Left as it was.** Where a gateway doesn't list an authorization's captures, a capture still takes a new key after the long proof.
A checkout must end in its minute, and such a gateway is the only one at which that proof rests on the search.

Release 0.8.0 ended both exceptions: [that capture's](bugs/hidden-pending-capture-is-made-twice.md), and [the restored cluster's](bugs/restore-sends-forgotten-refund-key.md).

**Test.** `CallSafetyTest`, `GivenUpCallsTest`, and `UnknownTransfers`, which watches every suite and plays the operator only where
the rule calls for one. Its planted bugs are `new-key-unclosed` and `expired-key-sent`, which 30 seeds of `faults` missed and the suite `expired-keys` finds.
