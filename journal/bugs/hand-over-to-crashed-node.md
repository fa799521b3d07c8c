# hand-over-to-crashed-node

**Found by** the suite `failover`, in 2 seeds of 500.

**Cause.** A leader stops serving before it hands over, and the library tries a successor for 700 ms. Any follower that had answered in the last 262 ms could be chosen. A closed connection told only followers of a death.

**Fix.** When a follower's connection closes, the leader chooses it for nothing until it answers again, and a hand-over to it ends at the library's next try. No safety rests on when: the leader then commits an empty entry, as after any hand-over that fails.
A first version believed the very next answer, and failed 2 seeds of 10. A dead node's last packets may follow the closing, so answers now count only from 100 ms after it.

**Left.** A successor that freezes or loses its power closes nothing, and still costs the whole timeout. Its silence looks like that of a successor who is syncing its vote to a slow disk, and giving that one up would cost an election. That wasn't tried.

**Test.** `LeaderChangeTest`. A write took 721 to 827 ms in its ten seeds, and must now take under 450.
