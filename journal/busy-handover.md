# Handing over to a successor that trails

These are [drills](README.md#reading-older-entries) from before 0.3.

Three runs of `reshape` ended with "the sale had ended, so raise HOLD_S". We had seen that before, and taken it for a short test. With 40 s more of load after the
drain began, the drain took 36 s longer, and the logs showed 55 s in which no seat moved. It went on as the load stopped.

A seat can't move while it leads. A leader handed over only to a successor within 4 entries of its log, which is 4 to 13 ms, and each tick at which it wasn't put the hand-over off by 1 to 7 s.
A successor that is busier than the third replica always trails by more. The same rule kept a restarted node's leaders from it for 52 s in one run.

| Rule | `reshape` at 8,300 on one core: grown, shrunk | Accepted | Stolen, s | Simulated seeds that fail |
| --- | --- | --- | --- | --- |
| Within 4 entries at every tick (356dcff), `HOLD_S=46` | 63 s, 99 s | 99.1% | 123 | 9 of 12 of the first `busy-drain` |
| The same, `HOLD_S=70` | 70 s, 135 s | 99.9% | 18 | |
| Within 32, with no putting off, but only for a seat that is moving (210526a), `HOLD_S=70` | 43 s, 67 s | 99.8% | 303 | none of 24 |
| Within 32 for every hand-back | | | | 2 of 20 of the first `busy-return` |
| **That, put off only by a lapse of over a second** (0d5d469), `HOLD_S=46` | 35 s, 37 s | **97%** | 458 | none of 40 of each |

One append carries 32 entries, and MicroRaft's hand-over starts with one, so it needn't take longer. The last run missed 99% in one window, when the three nodes
were taking leaders and copies and single saves took 100 to 200 ms. The host was at its worst, but the quicker pace may have a part in it; one run can't tell.
On four cores (`HOLD_S=30`), shrinking went from 55 to 47 s, with all accepted. A hand-over that fails stops its shard for about 0.8 s, and is now likelier. We didn't count them.
