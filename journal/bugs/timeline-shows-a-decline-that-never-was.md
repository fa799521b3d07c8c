# timeline-shows-a-decline-that-never-was

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** An order that was canceled or timed out during 3-D Secure had a declined authorization in its
timeline.

**Cause.** The saga ends the step of a challenge that it gives up as it ends a declined one, and the timeline showed the
step's state.

**Fix.** The timeline says `abandoned`. It first inferred that from the void that follows, and now
[reads a stored flag](attempts-show-a-decline-that-never-was.md).

**Cost.** None.

**Test.** `console/test/whole-truth.js`: a challenge that is canceled or times out.
