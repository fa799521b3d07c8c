# minority-clock-releases-funds

**Found by** a model-run test of the core.

**How it showed.** Two clocks of five were 30 days ahead, and two other nodes froze for 6 s. Pending funds were released and paid out, and holds were voided. Four wrong clocks of nine did the same with no other fault.

**Cause.** A node counted the clocks that had answered, from a sample of six peers. Silence shrank the majority, and a sample can hold a minority's every member. At a cold start, two wrong clocks waited 1.5 s, and then passed their guess to the others as checked.

**Fix.** `ClusterClock` counts against all members. The sample is enough only while no clock in it disagrees; otherwise `ClockPoller` asks the other members, 32 at a time. With no majority the offset stays, small steps included. A starting node prefers a running peer's time to any raw clocks. A minority waits for 60 s, and then only guesses: it tells no peer of that time, and drops it for a better one. The directory dates nothing, so after 4 s it may start without a checked clock, which nodes at new addresses need to find each other.

**Cost.** Up to 64 more pings a second from each node that sees a clock disagree. A cold start beside a dead node takes a second longer. One with under half of the members, or with no majority of clocks, serves nothing for 60 s.

**Test.** `ClusterClockTest`, and the suite `wrong-clocks` with its planted bugs. At first the directory didn't wait at all, and `node-health` caught it leading with an unchecked clock.

**Later.** A node that restarted beside peers which were guessing waited the whole 60 s again, and its shards with it. A peer now says that it guesses, from the level of 0.4 on, and the wait is then 4 s. The guess itself is still not passed on. `StartingTest` shows it.

**The last two cases** were errors under five minutes, which fit a node's last run, so that nobody asked the gateway. A minority that started alone went by its clocks after 60 s. And in a cluster of 15 or more, a starting node believed a sample that was starting too and shared its error.

Every gateway now gives a `Date`. A minority's guess is the earlier of its clocks and that, and without one it waits. A sample that is no majority counts only if the `Date` agrees to 2 s; otherwise the node asks the other members.
We didn't take the gateway's time outright: if that is the clock which is ahead, it would do the very harm. `MINORITY_STARTS_ALONE` in `wrong-clocks` and its planted bug show the first case, and `ClusterClockTest` both.
