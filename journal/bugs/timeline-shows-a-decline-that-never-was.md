# timeline-shows-a-decline-that-never-was

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** An order that was canceled or timed out during 3-D Secure had a declined authorization in its
timeline.

**Cause.** The saga ends the step of a challenge that it gives up as it ends a declined one, and the timeline showed the
step's state.

**Fix.** The timeline says `abandoned`. Only such an authorization is followed by a void, so the records of earlier
releases show it too. A checkout's `attempts` still say `declined` there, since programs branch on those three values,
and the console words that row by the timeline.

**Cost.** None.

**Test.** `console/test/whole-truth.js`: a challenge that is canceled or times out.
