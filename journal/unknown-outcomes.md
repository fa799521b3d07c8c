# Unknown outcomes, and keys that the gateway forgets

The waits and the check of identity have since been tightened: see [a gateway that breaks its word](gateway-bounds.md) and
[which gateway is this](gateway-identity.md).

**Problem.** A timeout says nothing, so the same key is replayed. But the gateway forgets a key after its lifetime, a
request can be held up for 30 s, a search lags by 2 s, and a 500 is stored under the key for good. A replay that arrives
after its key is forgotten charges again.

**Options for forgetting.** They were compared by argument; the third is what the simulation and the fault runs test.

1. *Store when the key was first used, and stop replaying near its end.* This was the first plan. It makes a double
   charge depend on two machines' times of day: a new leader whose clock is behind replays a forgotten key.
2. *Search before every replay.* Safe, but in a brownout it doubles the calls for each retry, and 30% of searches fail too.
3. **Send only within a window of a moment at which the operation is known not to have existed.** That moment is the commit
   of the intent, or a search that found nothing. The window is the key's lifetime less 34 s, on the node's steady clock.
   Anything made since that moment is still remembered when the request lands.

With the third, a forgotten key never needs replacing: after an empty search it is simply used again. With the usual 24
hours there are no searches at all. The time of day is used once, with an hour of slack, to spare a new leader the search.

**A stored 500** is the only reason for a new key, besides a declined reversal. A search that starts 2.25 s after the 500
and finds nothing proves the key dead, but only if no held-up copy can outlive the stored error. Inside the first window
none can. Outside it, we wait 32 s after our last send before the search counts.

**A 400, 404 or 422** was at first retried for ever. Failing the call at once would be wrong: the answer is about one copy,
and an earlier one may be held up, as the planted `give-up-unproved` shows at seed 1 of `rejections`. So the call stops
being sent, its last copy is outwaited, and an empty search declines it. It first has to be rejected for 10 s, so that a
gateway's brief mistake fails no payments; with the 34 s and two pauses that stays within the minute. A wrong address or
key fails the search too, and so never declines anything.

**Which gateway is this?** A key is safe only at the gateway that knows it. Pinning the address would need an override for
a rename, and the override would be the hole. The first row of the settlement feed never changes and belongs to one
account, so the cluster records it and a new address must show it. The founder's own address isn't checked, since a
simulator that is restarted there has a new feed. For the key lifetime we chose the shortest that any node has had over
refusing a node that differs: that is always safe, and lets it be lowered one node at a time.

**A trap.** A deposed leader passes the answers that it still gets to its successor, which saves replays at a handover.
That is safe for a decision, which stays true. It isn't for "this key is dead": the successor may have used the key again
by then. So that proof dies with the tenure.

**Undoing** doesn't wait for the void before it refunds, though the design said to. No open capture is ever abandoned, and
each that lands is refunded, so the order adds nothing but a gateway round trip.

**Callbacks** are only a short cut. A pending operation is polled after 2 s, which few reach.
