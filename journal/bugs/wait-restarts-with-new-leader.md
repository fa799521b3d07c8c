# wait-restarts-with-new-leader

**Found by** a model-run drill, in which a request with `?wait=5` answered `pending` after 9 s.

**Cause.** The router sent the same bytes to the new leader, so the hold began again. A hand-over 3 s into the wait made it last 8 s. After 4 s or more, the router's deadline came first, and the request showed the last state that it knew, which was the write's.

**Fix.** `Router.await` makes each copy's query for the time that is left. A timer in the request would have ended the wait on time too, but with the old state.

**With no leader at all,** a wait still ended up to 4 s late. The router now gives it up 0.9 s after its end. It shows the
last state that a leader gave it, since nobody can vouch for a later one. The cost is that a leader which is that late
with its answer isn't waited for either.

That answer still came just over a second late in 4 seeds of 10. We first shortened the 0.9 s to 0.85, which only hid the cause: the request paused 100 ms
before it would ask again, although its wait was over. That pause now ends with the wait, and the 0.9 s are back.

**Test.** `aWaitEndsOnTimeThoughItsShardHasLostItsLeader`, on ten seeds. `LeaderChangeTest` hands over at ten moments of the wait. Without the fix nine were late, and the last two answered `pending` after 9.1 s.
