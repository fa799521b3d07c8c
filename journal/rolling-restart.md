# Pacing a rolling restart

These are [drills](README.md#reading-older-entries) from before 0.3.

## Leaders leave and return one at a time

The drill is `CORES=4 RAMP_S=15 WARM_S=25 HOLD_S=28 TOOL_CPUS=12-31 scripts/drill.sh restart 22000`.

| Version | Refusals | Accepted |
| --- | --- | --- |
| Leaders leave together, and return within 6 s (`874949c`) | 46 | audit not finished |
| They return one at a time (`7f43aa5`) | 90 | audit not finished |
| The same, but the operator waits for them (`SETTLE=1`) | 10 | 99.3% |
| They also leave one at a time (`e2d9c41`) | 6 | 99.7% |

**Wrong guess:** pacing the return alone made it worse. The next node's SIGTERM then gave the cold one all its leaders
at once. Waiting works, but every operator and orchestrator would have to know, so the stopping node does the pacing.
The last run's load ended 2 s after the third node was ready, before its leaders had returned.

## A restarted node refused its own share (0.2.1)

`restart` at 22,000 missed 99%. The refusals came from the node that had just started, and lasted 8 to 12 s. In one run they fell in a straight line, and in the other they went on while saves took 30 ms.
That is the [door's](admission.md) rule against surges: one slow save on a cold JVM turned it on, and its "usual" rate was that of a node that hadn't been running.

| Door, with `HOLD_S=42` | Refusals in the worst five seconds after each start | Accepted | Added p99, ms | Stolen, s |
| --- | --- | --- | --- | --- |
| Before (356dcff), alone and with `HOLD_S=34` | 14, 12, 1 | 99.6% | 2,193 | 187 |
| Before | 18, 10, 3 | **98.3%** | 1,907 | 14 |
| At the first slow save, the average counts only the time since the first checkout (210526a) | 15, 0, 0 | 100% | 975 | 205 |
| **No rule against surges in a lane's first 10 s** (0d5d469) | 0, 0, 0 | 100% | 174 | 412 |

All but the first ran beside a `reshape`. The estimate probably lost because a cold lane gets through few requests before its first slow one. The price of the winner is that a node that starts into a real
spike has only the limit on its queues for 10 s, and that one stray checkout long before the clients uses the period up. [0.2.2 replaced it](admission.md#a-rise-is-not-overload).
