# A won dispute stranded a reversal (fixed, and never released)

A model-run test on real processes found it in [a fix of the same day](checkouts-wait-for-an-operator-needlessly.md), commit 11cd3eb23. At an adapter
without bounds, the reversal of 4,000 of a capture of 10,000 stored an error. The dispute of the rest was won, so the node gave that key up
and asked for 10,000. The first key was then completed, every later one was declined, and the order stayed `compensating` with no break.

**Cause.** We had asked only whether both keys could succeed. The search for an earlier attempt expects it to be no smaller than the present one.

**Fix.** Without bounds, a partial reversal gets no second key, as in 0.7.0. A gateway with bounds promises never to complete such a key, so
the gain stays there. One that breaks that promise just after a win can still strand the order, by the code, and pays nothing twice.
Booking the earlier attempt as a part would cover both, but a step can succeed only once. That wasn't built.

**Cost.** Without bounds, and so at Stripe, such a reversal waits for an operator.

**Test.** `HarmlessSecondKeysTest.butNoPartialReversalDoesWithoutBounds`.
