# undated-stop-stops-later-restarts

**Found by** a model-run test of [the fix for wrong clocks](wrong-clocks-are-believed.md), which caused it. **Fixed.**

**How it showed.** The adapter sent no `Date`, and nobody confirmed the time after a stop. Four days later, a node that restarted for a second never got ready, and a second such restart stopped the cluster.

**Cause.** A guess isn't saved as the last run, so the days of running counted as a stop.

**Fix.** A starting node takes the guess of a running peer over, with its doubt, if most clocks agree with it and that peer's has made no step since.

**Cost.** None. If all nodes restart by then, they wait for `confirm-time`, since nothing tells those days from a clock's error.

**Later.** Release 0.7 requires `Date`, so this guess and its test are gone.
