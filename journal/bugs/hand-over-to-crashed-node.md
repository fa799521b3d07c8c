# hand-over-to-crashed-node

**Found by** the suite `failover`, in 2 seeds of 500.

**Cause.** A leader stops serving before it hands over, and the library tries a successor for 700 ms. Any follower that had answered in the last 262 ms could be chosen. A closed connection told only followers of a death.

**Fix.** When a follower's connection closes, the leader chooses it for nothing until it answers again, and a hand-over to it ends at the library's next try. No safety rests on when: the leader then commits an empty entry, as after any hand-over that fails.
A first version believed the very next answer, and failed 2 seeds of 10. A dead node's last packets may follow the closing, so answers now count only from 100 ms after it.

A successor that freezes or loses its power closes nothing. It is now given up after 275 ms of silence, plus four times the last commit for a slow disk. The next try gets the whole timeout, so a distant one still gets its turn.

| The successor freezes for | Slowest write before, in ten seeds | With a first form of this |
| --- | --- | --- |
| 400 ms | 435 to 472 ms | 358 to 447, and once 798 |
| 700 ms | 670 to 754, and once 1,580 | 358 to 440 |
| 5 s | 670 to 831 | 358 to 440 |

**Cost.** One that wakes just as it is given up costs an election. That moment now comes earlier.

**Test.** `LeaderChangeTest`. A write took 721 to 827 ms in its ten seeds, and must now take under 450. `FrozenHeirTest` has the freeze.
